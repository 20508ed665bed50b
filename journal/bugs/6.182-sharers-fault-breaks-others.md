# 6.182: a sharer's fault breaks references that have nothing to do with her

**Found by** a model testing the fix of [6.70](6.70-notices-that-no-mark-covers.md) against the guarantees.

**How it shows.** Dave's feed is in Carol's shared folder, and its notice waits for 13 s at Alice's busy listener. Carol's node dies. A reference that Alice had straight from Dave breaks too, though it is behind no gate of Carol's.

**Cause.** The notice may not start after Dave's term. Nobody has been revoked, so its loss must be told, and the only means is to break the whole session (`Keeper::cut_off`, `expire_warrants`).
By reading, a listener that was busy for 6 s more had the same effect before there were warrants.

**Fix.** Dave drops that guard's notices with a Recall, as at a revocation, and leaves the session alone. The Recall says that the guard has broken, so nobody is told of a revocation.
The break was there to tell of the loss, and both ends learn of that without it. Dave's reference to the listener breaks, and since protocol 8 counts what it lost. Alice's reference to the feed is behind the same gate, and breaks with it.

**Where the session still breaks.** If the guard ends with a term of Dave's own ledger, the listener's reference may have followed him, and she would see nothing. And her node still breaks it if a notice gets neither a warrant nor a Recall for a lease, which only a fault of Dave's can cause.

**Cost.** One byte in a Recall.

**Test.** `a_sharers_fault_drops_her_share_s_notices_and_breaks_no_other_reference`.

# 6.182: a sharer's fault breaks references that have nothing to do with her (open)

**Found by** a model testing the fix of [6.70](6.70-notices-that-no-mark-covers.md) against the guarantees.

**How it shows.** Dave's feed is in Carol's shared folder, and its notice waits for 13 s at Alice's busy listener. Carol's node dies. A reference that Alice had straight from Dave breaks too, though it is behind no gate of Carol's.

**Cause.** The notice may not start after Dave's term. Nobody has been revoked, so its loss must be told, and the only means is to break the whole session (`Keeper::cut_off`, `expire_warrants`).
By reading, a listener that was busy for 6 s more had the same effect before there were warrants.

**What a fix needs.** A way to end one guard's flow and tell both ends, as a Recall does for a revocation, that leaves the session alone.

**Expected failure.** `sharers_fault_breaks_others.rs`.

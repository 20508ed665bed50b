# 6.64 A slow rename still tied an entry to its mover

**Found by** a model that tried to break the fix of [6.54](6.54-rename-ties-entry-to-mover.md). Bob held the document for 45 s before he put it back, and it ended with his access.

**Cause.** A note only named its guard's gates. Carol's node had meanwhile stopped holding another node's, could not find it by name, and silently took the document for Bob's.
That fix had tried this very case and passed, but only with the document on a node that had made none of the gates.

**Fix.** The note also says where to ask, as it did for inherited guards. Her node holds the gates again, and the reference waits for their makers. If that fails it is broken, and never Bob's.

**Cost.** A guarded reference's note is longer by its makers' addresses.

**Test.** `a_document_that_came_in_through_two_shares_is_not_tied_to_its_mover`, in `sharing/moves.rs`, with the document on Alice's node.
The simulator's model had excused this case, and no longer does.

**What failed.** The first version restored the reference whatever the makers said, and left the rest to its guard. But messages had passed that guard while it only looked open.
The simulator's seed 2552, with `--threads`, delivered one through an expired grant. A closed gate now breaks the reference.

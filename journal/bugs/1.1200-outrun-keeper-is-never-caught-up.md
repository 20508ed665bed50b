# 1.1200: a keeper that the writes had outrun was never caught up

**Found by** CI, where `nor_do_they_beside_a_slow_one_which_then_catches_up` timed out in one run of four. On a busy machine it did so in three of five. The fix of 1.921 caused it, so no release had it.

**How it showed.** The writes ended just after a slow keeper had been given a full copy. It then got no entry, no copy and no heartbeat. When the other keeper stopped, the ledger took no write again.

**Cause.** A compaction told every stream before its floor to give up. But Raft drops only what its last snapshot covers, which was less. So it offered the same entries again, each offer was given up at once, and with no more writes no compaction came.
Heartbeats use the same kind of stream, and were given up too.

**Fix.** The floor is what Raft has been told to drop and can. Only a stream with entries on their way is given up.

**Test.** The one above. It depends on where the writes end, and failed in seven of eleven runs without the fix.

# 8.17 Keepers were added far behind if writes outran their copy

**Found by** a model trying to break the fix of [8.15](8.15-joining-keepers-stop-writes.md), which caused it.

**How it showed.** A ledger of 12 MB was given keepers with syncs of 0.3 s, while a client overwrote one file of 1 MB eight times a second. No write ended for 140 s. Before that fix it was 6 s.

**Cause.** The log is kept during the copy. When a round was longer than the last, the keepers were added, and had to be sent 190 MB of entries before any write could commit.

**Fix.** No round may take longer than the first. If one does, the log is compacted, so Raft sends the records instead.

**Test.** `writes_that_outrun_the_copy_wait_only_for_the_records_when_the_keepers_join`, in `grano-ledger/src/sim/slow.rs`.

**Cost.** Under writes that the keepers cannot keep up with, writes wait for one whole copy, as they did before.

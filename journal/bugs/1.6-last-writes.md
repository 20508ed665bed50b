# Damage to the last writes before a power cut was dropped in silence

**Found by** a model comparing the documents with the promises.

**How it showed.** `docs/ledger.md` admitted it, for a node with no keepers.

**Cause.** The count of synced writes was not itself synced. After a power cut it could be low, so a damaged write beyond it looked unfinished.

**Fix.** With no keepers, one copy of the count is synced after the journal and before the acknowledgement. One sync cannot cover both, since the count would then be high after a torn write. It costs such a node a second sync for each group of writes.

**Test.** `grano-ledger/src/store/file/count.rs`, `with_no_keepers_a_write_counts_only_once_its_count_is_synced`. No power was cut: the test shows the sync, and `tests/disk/sweep.rs` that a store with fewer writes than its count is refused.

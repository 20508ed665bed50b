# One failed write made a node discard its store

**Found by** a model testing the ledger and its disks.

**How it showed.** One EIO during a flush on each of three nodes moved every store to `ledger.damaged.1`, and no tenant was left.

**Cause.** EIO, ENOENT and others were taken for damage whether they came from a read or a write.

**Fix.** An error of a flush, or of opening a store that has just passed its inspection, stops the ledger and keeps the store. A failed compaction counts as damage only if a table then fails its check. An inspection writes scratch files too, so it must find damage twice.

**Test.** `grano-ledger/src/store/file/mod.rs`, `a_flush_that_cannot_write_stops_the_store_and_keeps_it`.

# 1.20 Keepers that were forced out vouched for the history that was left

**Found by** a model testing the operator's tools.

**How it showed.** The home was forced on alone, acknowledged a revocation and lost its disk. The old keepers came back, no grant was closed, and the revoked ticket worked.

**Cause.** Only the home's store knew of the new history.

**Fix.** The witness lists the ancestors of the home's history, and the home reports them. Members that find only one of those stop, and the best log begins a new history, marked stale.
Recording the latest history itself would also catch a sibling of it. But the history that mends the loss is a sibling too, so it would be doubted for ever.

**What is left.** If the witness is lost with the disk, no member knows of the force, so nothing can tell. Keepers that were only cut off serve until the home calls. [ledger.md](../../crates/grano-ledger/README.md#histories) says to empty them.

**Tests.** `grano-ledger/src/sim/histories.rs`, `keepers_that_were_forced_out_do_not_vouch_for_a_home_that_has_since_lost_its_disk`, and `tests/disk/group.rs`, `the_witness_remembers_that_the_keepers_were_forced_out`.

# A node that had repaired itself blocked every new ledger that it kept

**Found by** a model testing the ledger and its disks.

**How it showed.** The new ledger said that too many members had lost their disks.

**Cause.** The mark of a replaced store was never removed, and stood for every group with no log.

**Fix.** The first start turns it into a doubt for each group that the node keeps then. One such keeper does not prevent a founding.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_keeper_that_has_repaired_itself_does_not_keep_a_group_from_being_founded`.

# After a restore and a reopen, the next hand-over closed every grant again

**Found by** a model testing the operator's tools, and one testing the ledger.

**How it showed.** A keeper that had restarted just after the restore closed the grants when it next served.

**Cause.** Each member kept the group's doubt until it saw a leadership begin in a later term than that of its own start.

**Fix.** The mark is one entry in the log, at the start of the new history. Doubts that an earlier release has already left on both keepers still close the grants once, at the upgrade. On the disk they are the same as those of two keepers that were really restored, and those must close them.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_restore_closes_the_grants_once_though_a_keeper_restarts_meanwhile`.

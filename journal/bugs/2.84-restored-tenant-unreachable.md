# 2.84: tickets did not find a restored tenant

**Found by** a model testing the operator's tools.

**How it showed.** Carol was rolled back twice, lost with her ledger, and restored on a node that was no seed. Her earlier tickets gave 69, with every seed up.

**Cause.** That of [2.83](2.83-rollback-count.md). The seeds kept a notice with a higher count of moves, and ignored her new one.

**Fix.** The same: a restore goes beyond the seeds' counts too.

**Test.** `a_restore_outranks_what_a_lost_home_has_told_the_seeds` in `moves/tests/forks.rs`.

# 1.31 A copy of a keeper that had only been invited vouched for the ledger

**Found by** a model testing the operator's tools.

**How it showed.** A new keeper's `data` was copied after a refused `keeper replace`, and put back much later, when the home had lost its disk and the other keeper lagged.
No grant was closed, a revoked ticket worked, and an acknowledged line was gone.

**Cause.** A copy doubted the groups in which it had a vote. An invited keeper saves the history's name first, and a name with no doubt vouches.

**Fix.** A copy also doubts each group whose history it has.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_copy_of_a_keeper_that_was_only_invited_vouches_for_nothing`.

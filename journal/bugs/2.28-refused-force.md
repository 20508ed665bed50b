# 2.28 A force that was refused stopped a running member

**Found by** a model testing the operator's tools.

**How it showed.** With the home dead and one keeper stalled, a force on the other was refused. That one then waited for the dead home, and nobody served when the stalled keeper came back.

**Cause.** A force takes a running member through a start, which treated it as one that may have forgotten something.

**Fix.** A member that has been running need not hear everyone, whatever stopped it.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_force_that_is_refused_leaves_a_member_able_to_go_on`.

# Replacing the live keeper while the other was down stopped the ledger

**Found by** a model testing the operator's tools.

**How it showed.** Every ticket failed until the dead keeper came back.

**Cause.** The change needs the new keeper, which cannot start without hearing from the one that stays.

**Fix.** It is refused unless the keeper that stays is running.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_live_keeper_is_not_replaced_while_the_other_is_down`.

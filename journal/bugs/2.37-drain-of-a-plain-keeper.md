# 2.37 A keeper with no keepers of its own could not be drained

**Found by** a model testing the ledger's fixes.

**How it showed.** `drain` on such a keeper exited with 1, though the tenants that it served had moved.

**Cause.** Every node leads its own group, and a drain failed if any group was left, even an empty one with nobody to take it.

**Fix.** That group does not count if the node keeps another's ledger and has no tenants of its own. If it has some, the drain is refused before anything moves.

**Tests.** `a_keeper_with_no_keepers_of_its_own_is_drained_unless_it_has_tenants` in `grano-cli/tests/cli/keepers.rs`, and `a_keeper_that_has_no_keepers_of_its_own_can_be_drained` in `grano-ledger/src/sim/outages.rs`.

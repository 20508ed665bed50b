# A command on a keeper hit the keeper's own tenant

**Found by** a model testing the operator's tools.

**How it showed.** A drained home said to run `tenant remove` on its keeper, which destroyed the keeper's own tenant of that name. `reopen --all` there opened the keeper's own grants, and `tenant add` made a second tenant beside one that was taken over.

**Cause.** These three looked only among the node's own tenants.

**Fix.** `tenant remove` finds a tenant as every other command does, and refuses one that is taken over. `reopen --all` needs a tenant's name while the node serves another's tenants. `tenant add` refuses the name of one of those. The home's advice names what can be done at the keeper.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_keeper_takes_none_of_its_own_tenants_for_one_that_it_has_taken_over`.

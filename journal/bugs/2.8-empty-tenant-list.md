# `tenant list` was empty on a home that was not serving

**Found by** a model testing the operator's tools.

**How it showed.** After a drain it printed no tenants, and exited with 0.

**Cause.** It skipped the wait for the ledger if a keeper was serving.

**Fix.** It then fails with 69, and names the keeper.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_keeper_takes_none_of_its_own_tenants_for_one_that_it_has_taken_over`.

# `tenant remove` with no `--force` destroyed an object that was being created

**Found by** a model testing the operator's tools.

**How it showed.** During a stall of the keepers, `object create` and a later `tenant remove` both exited with 0.

**Cause.** The removal counted only what had been committed.

**Fix.** It waits for the commands that are making an object or a grant, and holds new ones off until it is done.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_tenant_is_not_removed_past_an_object_that_is_being_created`.

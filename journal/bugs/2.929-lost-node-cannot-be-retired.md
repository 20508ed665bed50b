# 2.929: a node that was lost during a rollback could not be retired

**Found by** a model testing the operator's tools.

**How it showed.** After `tenant remove --for-restore`, each of `retire`, `restore` and `remove` referred to another. Repeating a retirement that had succeeded exited with 65.

**Cause.** `remove` acted only on a node's own ledger.

**Fix.** On the keeper that serves the ledger, `tenant remove --force` ends the wait. The node then retires, and the tenant can be restored on any other. A bequest cannot say "withdrawn", so the retirement does not do that unasked. `retire` succeeds for a key that has retired.

**Test.** `a_node_that_is_lost_in_a_rollback_is_retired_and_its_tenant_restored`, in `grano-cli/tests/cli/lists.rs`.

**Cost.** Between that removal and the restore, others' saved references to the tenant can end.

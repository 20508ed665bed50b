# 2.85: a backup from during a rollback ended a neighbour's re-shares

**Found by** a model testing the operator's tools.

**How it showed.** A node was backed up while Carol was removed for a restore. She was restored and moved away. When the node was restored, Dave's re-share under her grant had ended.

**Cause.** The roll call deleted her tombstone, since she lived elsewhere. That was also the record by which her neighbours' grants found her.

**Fix.** It becomes the record of a tenant that is away.

**Test.** `a_backup_from_during_a_rollback_keeps_the_reshares_of_a_tenant_that_has_since_moved` in `durable/rollbacks.rs`.

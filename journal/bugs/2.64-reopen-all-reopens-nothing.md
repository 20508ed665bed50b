# 2.64 `reopen --all` reopened nothing, and a closed node said that it was ready

**Found by** a model testing the operator's tools, and by another that reviewed the cause.

| How it showed | Cause |
|---|---|
| `--all` reopened nothing after a tenant's restore from a drill's backup, or after its restore and then its node's. | Only a ledger's closings merged when nothing was granted between them. |
| Any arrival made a restored node ready, and a second restore then kept all its grants closed. | An arrival counted as a grant, so that an empty restored node would not turn unready. |
| After a salvage, `--all` reopened nothing if any tenant had once been restored. | The salvage took that tenant's generation for the ledger's, and so skipped one for everybody. |

**Fix.** [One function merges closings](../who-judges-a-grant.md) of every kind. Only a tenant that the ledger closed decides its closing, or makes the node unready. A salvage subtracts the generation that a tenant arrived with.
Grants that 0.4.0 has left closed in these ways must be reopened by name.

**Tests.** In `durable/restores.rs`, `two_restores_count_as_one_unless_a_grant_was_reopened_between_them` and `an_arrival_decides_nothing_about_the_grants_that_its_new_home_has_closed`.
In `moves/tests.rs`, `a_salvage_counts_a_tenants_rollback_as_no_restore_of_its_ledger`.

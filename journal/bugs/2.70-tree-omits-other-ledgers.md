# 2.70: `ticket tree` silently omits re-shares in other ledgers

**Found by** a model testing the operator's tools.

**How it showed.** After a child's tenant had moved, the tree showed the root alone. Revoking the root still ended the child.

**Cause.** `children` skips tenants that are away, and a mint on another node writes nothing at its parent.

**Fix.** The walk asks every ledger of the fleet for what it has under the grants of each tenant that it meets, and puts those branches in. If a ledger is silent, has a tenant arriving, or has over 20,000 such grants, the tree shows what was found and ends with an error.
At first only the manual was changed, which was no fix. It has its promise back.

**Cost.** In a fleet, every ledger reads all its grants, once for each further group of tenants in the tree. An index would need a migration of every ledger and backup.

**Still open, outside the fleet.** Such a node mints without telling the parent's host, and those of earlier releases have left no trace there. The command says so. Having new mints register with their parents was not tried.
The expected failure is `grano-known-issues/scripts/tree_omits_strangers_children.py`.

**Test.** `a_tree_has_the_reshares_in_every_ledger_or_ends_with_an_error`, in `durable/rehoming.rs`.

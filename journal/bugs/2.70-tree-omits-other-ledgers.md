# 2.70: `ticket tree` silently omits re-shares in other ledgers

**Found by** a model testing the operator's tools.

**How it showed.** After a child's tenant had moved, the tree showed the root alone. Revoking the root still ended the child.

**Cause.** `children` skips tenants that are away, and a mint on another node writes nothing at its parent.

**Fix.** The walk asks every ledger of the fleet for what it has under the grants of each tenant that it meets, and puts those branches in. If a ledger is silent, has a tenant arriving, or has over 20,000 such grants, the tree shows what was found and ends with an error.
At first only the manual was changed, which was no fix. It has its promise back.

**Cost.** In a fleet, every ledger reads all its grants, once for each further group of tenants in the tree. An index would need a migration of every ledger and backup.

**Outside the fleet.** Until 0.6.0 such a node minted without telling the parent's host. Now it first leaves a *stub* there, which says where to ask it, and the tree asks.

| Option | Verdict |
|---|---|
| A stub for each child, with its id | It needs a write at the parent for each mint, and another to end it. A sweep could take it for dead before its child is written, and it shows no grandchild. Not built. |
| **One for each parent and tenant, and ask her each time** | Chosen. It is never stale, and a later mint writes nothing. |
| Stubs within the fleet too, in place of asking everybody | One rule, but another round trip for each re-share there, and old grants have none. Not built. |

The hourly sweep leaves each stub again. That covers grants of earlier releases, and a parent's host that was restored, within an hour.
A stranger tells no key, and a type and a label only if it shows that type's holders. Its entries are marked, and cannot hide another by claiming its id. A dishonest node can still lie, as it can proxy unseen.
A first draft sealed the parent's own id into the stub. But a stranger chooses that id, and could have had one of the child's own grants sealed for her. So it is hashed.

**Cost.** A mint under a stranger's grant takes one more round trip, and the first a write there. A tree reads one more range for each grant, and ends with an error while a tenant who has left a stub is silent.

**Tests.** `a_tree_has_the_reshares_in_every_ledger_or_ends_with_an_error`, in `durable/rehoming.rs`, and `a_tree_has_the_reshares_outside_the_fleet_or_ends_with_an_error`, in `durable/parents.rs`.

**Seen failing.** With no stubs left, the second test fails: the tree lacks the re-shares.

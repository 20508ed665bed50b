# 10.37: a million cold opens end in `Overloaded`

**Found by** a model that opened a million saved objects after a restart, 256 at a time. The node refused them once it had 4.3 GB of memory.

**Cause.** The cold start has nothing to do with it: the references fill the memory budget. `examples/cold_opens.rs` holds and watches each, as `keep_open` does. The host keeps a task for each set of gates that is watched,
and every ticket has a gate of its own. That is charged at 1,536 bytes, beside 96 for the export and 48 for the watch. Tables get half of the default 2 GiB.

| `--release`, one run each, with host and holder in one process | Open | Of the budget, each | Peak memory |
|---|---|---|---|
| 100 tenants, not watched | All 1,000,000 | 96 bytes | 4.6 GB |
| 100 tenants, watched (f3233b8d) | 599,161, then refused | 1,680 bytes | 4.8 GB |
| One tenant, watched | 310,696, then refused | 1,681 bytes | 2.6 GB |

The refusal is now a `Failed`, which says that the budget has no room for exports. The first report's program was not kept, so that it watched is inferred from its 1.8 kB for each ticket. **A wrong guess:** that every open ticket is watched. The first row showed otherwise.

**It is open.** By those prices a million need a `memory_budget` of about 3.6 GB, or 7 GB for one tenant. A fix would have a gate list its watched sets itself, with no task and no listeners for each. Lowering the price alone would let the memory pass the budget.
Its expected failure is `open_tickets_fill_budget.rs`.

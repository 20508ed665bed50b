# 2.832: a rebalance followed noise

**Found by** a model that ran a fleet from the manual, on a machine that was short of cores.

**How it showed.** The nodes were nearly idle. One plan would have moved 29 of 30 tenants, and one run left five nodes with 3, 4, 11, 8 and 4.

**Cause.** [A rebalance](../placement.md) times empty tasks, so a node seemed full though no tenant's message waited.

**Fix.** A tenant with under a message a second is not moved to relieve its node.

**Test.** `idle_tenants_do_not_flee_a_machine_that_is_short_of_cores`, in `commands/rebalance/plan.rs`. The test of a starved node had idle tenants, and now writes to them.

**Cost.** None. Tenants with a little traffic still leave a starved node, since their messages do wait.

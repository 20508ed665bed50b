# 2.29: a command hit a neighbour's tenant while the node's own were not loaded

**Found by** a model testing the operator's tools, after the fix of 2.3.

**How it showed.** Two nodes each had a `carol`. One had restarted and was waiting for its own ledger, while it served the other's. There, `ticket mint carol` gave a ticket to the neighbour's document, and `object delete carol` destroyed it.

**Cause.** A name was ambiguous only if two tenants that were being served had it. The node's own are unknown until it has served its ledger.

**Fix.** A taken-over tenant goes by its name only while the node serves its own ledger. Otherwise the command refuses, and gives the key to use.

**Cost.** In that state a script has to name the key, and each command takes 100 ms longer.

**Test.** `a_name_means_no_neighbours_tenant_while_the_nodes_own_are_not_loaded`, in `grano-cli/tests/cli/targets.rs`. Killing both keepers did not stage it: a node that has served its tenants once keeps their names.

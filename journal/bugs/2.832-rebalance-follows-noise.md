# 2.832: a rebalance can follow noise (open)

**Found by** a model that ran a fleet from the manual, on a machine that was short of cores.

**How it showed.** The nodes were nearly idle. One plan would have moved 29 of 30 tenants, and one run left five nodes with 3, 4, 11, 8 and 4. Nothing was lost.

**Likely cause.** [A rebalance](../placement.md) goes by how long messages wait, and there that says more of other programs than of the tenants.

# 2.832: a rebalance can follow noise (open)

**Found by** a model that ran a fleet from the manual, on a machine that was short of cores.

**How it showed.** The nodes were nearly idle. One plan would have moved 29 of 30 tenants, and one run left five nodes with 3, 4, 11, 8 and 4. Nothing was lost.

**Likely cause.** [A rebalance](../placement.md) goes by how long messages wait, and there that says more of other programs than of the tenants.

**Tried, and left out.** A tenant with under a message a second is not moved to relieve its node. But `a_rebalance_relieves_a_node_that_seldom_gets_a_core` relieves just such tenants. With writers added it passed that part and failed its last: once they stopped, the node had far less work than when it was full, and was filled again. The fix needs that test staged anew, with a load that is even enough not to fail by chance.

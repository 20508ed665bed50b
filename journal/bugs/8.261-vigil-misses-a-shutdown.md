# 8.261: a vigil could miss a node's shutdown

**Found by** CI at 86b401ae, in one full run of three. `a_vigil_tells_an_end_from_being_replaced_or_dropped` got `Over` where it expected `Ended`.

**The cause.** A node resets a vigil whose link has ended, and one that shuts down ends its links before it closes its sockets. If a tick fell between the two, its keepers took their usual time to take over.

**The fix.** A node that has begun to shut down resets none. `a_vigil_outlasts_the_links_of_a_node_that_is_shutting_down` puts a second between the two steps, and fails without that.

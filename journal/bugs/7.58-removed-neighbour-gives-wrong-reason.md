# 7.58: a reference to a removed neighbour blamed another node

**Found by** a model checking clients' records against the promises.

**How it showed.** A tenant's reference to a facet broke with "the peer is not on that node", which the checker took for eight needless failures.

**Cause.** The break was right. The facet's host was a tenant of the same node, and one such tenant's removal returned 17 ms later. The record does not name a facet's host, so the checker goes by the reason. A holder on another node is told "the peer was removed", but one on the same node got the text for a ticket that has gone to the wrong node.

The first guess was the holder's own removal, which began 3 s later.

**Fix.** Both are told that the peer was removed.

**Test.** `a_facet_s_holders_are_told_of_its_host_s_removal_on_any_node`.

# 7.182: a neighbour's forwarded call starts after a move has broken her reference

**Found by** a model staging what [7.71](7.71-forward-outlasts-its-facet.md) does not cover.

**How it showed.** Alice's call passes Bob's facet and then Carol's, all on one node, and waits for 30 s at a busy document on another. Bob moves. Her reference breaks, her call fails as `Failed`, and it starts afterwards. From another node she is safe, by her mandate.

**Cause.** A removal recalls such forwards before it breaks references. A move did not, since its drain has waited for them. But a drain waits to the end only for one-way messages, and gives up on calls that stall.
A keeper whose lease has lapsed for 8 s does not wait either. That was [7.251](7.251-forward-outlasts-a-lease.md).

| Option | Verdict |
|---|---|
| A move waits as a removal does | Its callers would follow up to a lease later, and a reference from a ticket would still break at once, with the tenant's tenure. A takeover has no drain, so it would drop one-way forwards that now arrive. Not built. |
| The drain recalls the calls that it gives up on, while the tenant is still served | No longer pause, but calls keep coming until the cut, so it needs a second recall then. A drain that gave up would have dropped calls for nothing. Not built. |
| **Recall between the cut and the passes** | Chosen. Nothing has broken yet, and the move is all but certain. |

**Fix.** Calls get a gate apart from one-way messages, so a move can drop none of those. A move or a keeper's hand-back revokes it once its drain is done, and waits before any reference breaks or follows. A move that is then called off makes a new gate.

**Cost.** By the recall's limits, a tenant with such a call unanswered pauses longer by a round trip, by 2.5 s if its target is busy, and by a lease if that node is silent. In a hand-back its whole ledger does. Each such forward takes one more lock.

**Not covered.** A home that hands its ledger to a keeper keeps its peers, and recalls nothing. Only references from tickets break then, which is [7.301](7.301-forward-outlasts-a-gate.md).

**Tests.** `no_forwarded_call_starts_once_a_move_has_broken_a_neighbour_s_reference`, and the three after it in `left_forwards.rs`.

# 7.251: a neighbour's forwarded call starts after a keeper's lost lease has broken her reference

**Found by** a model staging what [7.182](7.182-forward-outlasts-a-move.md) does not cover.

**How it shows.** A keeper serves Bob. Alice's call passes his facet and then Carol's, all at that keeper, and waits for 30 s at a busy document on another node. The keeper is cut off from the other members. Her reference breaks, and her call starts afterwards.

**Cause.** A keeper that loses its term removes its peers with no drain and no recall, since the next leader counts on their end.

| Option | Verdict |
|---|---|
| Recall, and then break | A silent target takes a lease, which is longer than the next leader waits. Not built. |
| Hold every error back at the neighbour, until a flush behind her forwards has returned | One rule for any break. But the flush is the facet's peer's, and fails at once when that has been cut off. Only read, not built. |
| **Cut the peer off at once, and show its neighbours that only after the recall** | Chosen. |

**Fix.** Retiring a peer had one flag for two things: it can do nothing more, and references to it have broken. The next leader counts only on the first. So that is done at once, and the second waits for the same recall that a removal makes. Her messages wait in the peer's mailbox meanwhile.

**Cost.** Her break comes later by a round trip, by 2.5 s if the target is busy, and by a lease if that node is silent. One-way forwards that still wait after 2.5 s are dropped and counted, where they used to start after her break.
That peer's mailbox is emptied only afterwards, so calls from other nodes that wait in it fail as `OutcomeUnknown`, and not as `NotDelivered`. A peer with no such forward is retired as before.

**Test.** `no_forward_starts_once_a_keeper_s_lost_lease_has_broken_a_neighbour_s_reference`, with one facet and two, calls and one-way messages, a target that is cut off too, and a caller who watches or keeps calling. Giving her a ticket there found [7.301](7.301-forward-outlasts-a-gate.md).

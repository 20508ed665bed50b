# 7.301: a neighbour's forward starts after a gate of her reference has broken

**Found by** a model that gave the caller a ticket in its test of [7.251](7.251-forward-outlasts-a-lease.md).

**How it showed.** Alice opens a ticket to Bob's facet, at the keeper that serves him. Her messages wait at a document on another node, which is cut off. The keeper loses its lease, and her reference breaks. Four more of her messages started.

**Cause.** Her reference broke with the ledger's term, and not with Bob. The other node holds that gate until it hears of the end, or its term for it runs out. A caller on another node is covered by her mandate, and a neighbour has none.

| Option | Verdict |
|---|---|
| Recall all of the peer's forwards when a term ends | A home keeps its peers, and their other references have not broken. Not built. |
| Hide the break while the term has any holder | It would delay every neighbour for the slowest node, and miss another node's gate. Not built. |
| **Count the forward as a turn that is starting behind her gates** | Chosen. Breaks already wait for those, at every place that shows one. |

**Fix.** The count ends with the forward's answer, with a revocation, or after a break once a flush behind the forward has returned. Her messages that come meanwhile fail as `Failed`, as they do before the break for a lost forward.

**Cost.** A neighbour's forward to another node, through a ticket or another node's share, takes one more allocation and watches her gates. All who hold a reference with the same gates hear of the break as late as she does.

**Tests.** `nor_does_one_on_a_reference_from_a_ticket`, and the one after it in `left_forwards.rs`.

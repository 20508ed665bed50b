# 7.251: a neighbour's forwarded call starts after a keeper's lost lease has broken her reference (open)

**Found by** a model staging what [7.182](7.182-forward-outlasts-a-move.md) does not cover.

**How it shows.** A keeper serves Bob. Alice's call passes his facet and then Carol's, all at that keeper, and waits for 30 s at a busy document on another node. The keeper is cut off from the other members. Her reference breaks, and her call starts afterwards.

**Cause.** A keeper that loses its term removes its peers with no drain and no recall, since the next leader counts on their end.

| Option | Verdict |
|---|---|
| Recall, and then break | A silent target takes a lease, which is longer than the next leader waits. Not built. |
| Stop the peer's turns and sessions at once, and break only its neighbours' references after the recall | It would end this. Retiring a peer is one step today. Not built. |

**Expected failure.** `forward_outlasts_lease.rs`.

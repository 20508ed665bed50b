# 7.182: a neighbour's forwarded call starts after a move has broken her reference (open)

**Found by** a model staging what [7.71](7.71-forward-outlasts-its-facet.md) does not cover.

**How it shows.** Alice's call passes Bob's facet and then Carol's, all on one node, and waits for 30 s at a busy document on another. Bob moves. Her reference breaks, her call fails as `Failed`, and it starts afterwards. From another node she is safe, by her mandate.

**Cause.** A removal recalls such forwards before it breaks references. A move does not (`retire_stopped`), since its drain has waited for them. But a drain waits to the end only for one-way messages, and gives up on calls that stall.
A keeper whose lease has lapsed for 8 s does not wait either. That was only read.

| Option | Verdict |
|---|---|
| A move waits as a removal does | Its callers would follow up to a lease later, and a reference from a ticket would still break at once, with the tenant's tenure. A takeover has no drain, so it would drop one-way forwards that now arrive. Not built. |
| The drain recalls the calls that it gives up on, while the tenant is still served | It covers moves and hand-backs with no outage. A drain may fail, so the gate would have to be replaced. Not built yet. |

**Expected failure.** `forward_outlasts_move.rs`.

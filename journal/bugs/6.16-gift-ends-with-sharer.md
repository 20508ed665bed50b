# 6.16: an outright gift ends with its sharer, if code that runs as no peer fetched it

**Found by** a model that checked a record of clients' requests.

**How it shows.** A tokio task calls a tenant of its own node, and is given a third node's object outright. When that tenant leaves the node, the gift breaks.

**Cause.** A reference to another node lives in some peer's session. The task has none, so it goes on using the sharer's.

**Fix.** A reference to a neighbour's object [knows its holder](6.8-removed-peer.md), and code that runs as no peer calls on it as that peer. So the result is handed to her, as it would be on another node.
The audit no longer allows for such a break.

**Cost.** Another node's object in such a result arrives as a hand-off, a round trip later, and its host's `caller()` names the holder.

**Test.** `an_outright_gift_outlasts_a_removed_neighbour_whatever_code_fetched_it`.

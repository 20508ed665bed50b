# 6.16: an outright gift ends with its sharer, if code that runs as no peer fetched it

**Open.** Found by a model that checked a record of clients' requests.

**How it shows.** A tokio task calls a tenant of its own node, and is given a third node's object outright. When that tenant leaves the node, the gift breaks.

**Cause.** A reference to another node lives in some peer's session. The task has none, so it goes on using the sharer's.

**Options.** None has been built. The node could hand such a result to a peer of its own, which would change whom the object's host sees as its caller. Or a reference could know its holder, as [6.8](bug-6.8-removed-peer.md) also needs. The audit still allows for this, in `is_held_by_a_leaver`.

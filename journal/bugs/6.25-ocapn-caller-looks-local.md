# 6.25: an OCapN client passed for a local caller

**Found by** a model testing the clients and connectors.

**How it showed.** `grano::caller()` was `None` for any ticket holder who came by the OCapN port, so she escaped an object's limits and logs.

**Cause.** The session delivered her messages as local ones from no peer.

**Fix.** The session runs as the endpoint's peer, and what a relaying peer sends outside any method has that peer as its caller. The mark is worked out from the sender when the message is queued, so it survives promises and a third node's declining it. The session's own key would say more, but she makes a new one for each connection. The cost: tasks of the endpoint's peer are no longer seen as local.

**Tests.** `a_foreign_caller_is_the_endpoint_s_peer_on_every_node` in `crates/grano-ocapn/tests/callers.rs`.

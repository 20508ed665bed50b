# 6.27: an OCapN client acted under the sharer's key

**Found by** a model testing the clients and connectors.

**How it showed.** Alice fetched Dave's object from Carol's share over OCapN. At Dave's node, `caller()` named Carol.

**Cause.** The session ran as no peer, so nobody took over the references in its results, and they stayed in Carol's session with Dave.

**Fix.** It runs as the endpoint's peer. `publish` had the same mistake, and now takes over an import too, unless it has a guard, which only its holder checks.

**Tests.** `a_foreign_caller_is_the_endpoint_s_peer_on_every_node` in `crates/grano-ocapn/tests/callers.rs`.

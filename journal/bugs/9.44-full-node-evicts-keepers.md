# 9.44: a node at its limit of links evicts its keepers

**Found by** a model that lowered the limit to 300 links, and opened one document in 400 tabs. With no fault the ledgers' terms rose by 6 in 50 s, and the tabs had 1,687 errors. At the real limit it is unconfirmed, since 17,500 clients ran short of CPU first.

**Cause.** A keeper's link has no session between ledger messages, so `evict_idle_link` can take it for idle.

**Fix.** No link is dropped unasked any more, and keepers, the fleet and operators get a link however full the node is. See [a node with a crowd](../crowds.md).

**Tests.** `links/full.rs` in `grano`, and `twice_too_many_clients_break_no_link_and_move_no_ledger` in `grano-cli`.

# 4.6: a clean stop dropped sends to OCapN objects

**Found by** a model testing the clients and connectors.

**How it showed.** With no fault, `node.shutdown()` lost about a third of 20,000 accepted sends. `ocapn.shutdown()`, which `grano node` called first, lost all of 10.

**Cause.** Sessions ended at once, with messages still at their proxies, in their queues and in their sockets. The node knew nothing of them.

**Fix.** A stop first lets everything that waits at a proxy or on a piped promise into its session, whatever the window. Each session then ends once a ping behind its last call has come back. The node's shutdown does the first step with its own work, and the second with its links, so a slow peer does not delay the ledger's hand-over. `grano node` no longer stops OCapN before its saved objects have sent their output.

A first version piped each promise's messages once, and lost them in a third of its runs: a promise stops piping while the proxy's peer has a full queue. It now repeats until none waits.

The cost: a peer that has stopped reading can add 30 s to a stop.

That left one-way messages on a foreign promise, or on a hand-off that was still being withdrawn. Those promises now count among the node's own that a stop waits for, and so do their copies, which is where a neighbouring tenant's messages wait. A stop also waits for its deposits, without which a certificate that it has sent is worthless.

Sending such messages ahead to the foreign promise was built first, since it needs no waiting. It missed the copies, and was taken out. The cost: a promise that never settles adds 30 s to a stop, which then logs the loss.

**Tests.** `a_stopping_endpoint_delivers_what_it_has_accepted` and `a_stopping_node_delivers_what_its_endpoint_has_accepted` in `crates/grano-ocapn/tests/slow_hosts.rs`, and `a_stop_waits_for_a_foreign_promise` and `a_stop_waits_for_a_withdrawal` in `stops.rs`.

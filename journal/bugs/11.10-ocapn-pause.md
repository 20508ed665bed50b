# 11.10: a slow OCapN link was taken for a slow host

**Found by** a model testing the clients and connectors.

**How it showed.** Calls failed with `Overloaded` in hundreds while their host was paused for 3.8 s, and on a 2 Mbit/s path even after `ready()`.

**Cause.** A proxy waits for the connection inside its method, so its queue looked jammed.

**Fix.** It pauses itself while it waits, as a saved object does for the ledger. The cost: calls to a stuck peer wait, within the quota of the endpoint's peer, until the peer is cut off.

**Tests.** `calls_behind_a_full_connection_are_not_shed` in `crates/grano-ocapn/tests/slow_hosts.rs`.

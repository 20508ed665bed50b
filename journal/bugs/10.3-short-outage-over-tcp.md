# 10.3: an outage of under 4 s broke idle TCP links, or failed a first dial

**Found by** a model testing the core, and one testing firewalls.

**How it showed.** After 3.8 s in which a host heard nothing, up to 8 of its 40 idle clients lost their references. A first dial failed if a firewall called TCP prohibited while UDP was out.

**Cause.** A link was dialled again only when it had heard nothing. These clients heard heartbeats again as soon as the outage ended, while their own waited for the kernel's next try, 6.2 s after the first.
Over IPv6 the firewall's answer is `EACCES`, which counted as the node's own refusal. The IPv4 answers had been mended with 10.12.

**Fix.** A dialler sets `TCP_USER_TIMEOUT` to a quarter of the lease, so the kernel ends a connection that is not heard, and the link dials again. `EACCES` says nothing of the node.
The finder suggested redialling when an echo is late. That would also restart every slow download, whose echoes wait behind its data.

**Cost.** An outage of 2.5 s costs a handshake. An address that this machine's own rules prohibit takes a lease to fail.

**Tests.** `a_tcp_connection_that_hears_and_is_not_heard_is_replaced_within_the_lease` and `a_first_dial_outlasts_a_firewall_that_calls_tcp_prohibited`, in `grano/tests/links/routes.rs`.

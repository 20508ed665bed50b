# 11.27: sessions ended wrongly on `tcp-testing-only`

**Found by** a model testing the clients and connectors.

**How it showed.** A killed client's queued messages still started. A stop cut off the replies of a client that read 3 s late. WebSocket had neither fault.

**Cause.** The end of the stream was taken for a goodbye. With no pings to ask by, a stop looked only at the node's own calls.

**Fix.** There, only `op:abort` is a goodbye, and a stop also waits until every reply has reached the socket.

**Tests.** `a_bare_connection_that_ends_is_no_goodbye` and `a_stop_waits_for_a_slow_reader_on_a_bare_connection`.

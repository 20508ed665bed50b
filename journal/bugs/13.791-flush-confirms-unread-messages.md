# 13.791: `flush` confirmed messages that an OCapN peer had not read

**Found by** a model reading the test of [13.8](13.8-ocapn-losses-in-moves.md). Its `flush` succeeded on a line that was held back, and the same three messages were then counted as lost.

**Cause.** A node answers a flush once its object's earlier turns have begun. A proxy's turn only queues the message.

**Fix.** A proxy takes each flush, and has it decided like a one-way message: it succeeds at the next pong, and fails if the session ends first. On the result of a call it also waits for that result.

**Cost.** A flush on a foreign object takes a round trip to its peer, and up to 20 ms more.

**Tests.** `a_flush_succeeds_only_once_the_peer_has_read_them` and `a_flush_on_the_result_of_a_call_fails_if_that_does`.

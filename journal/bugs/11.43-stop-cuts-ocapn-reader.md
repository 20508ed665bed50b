# 11.43: a stop cut a working OCapN listener off, and counted nothing

**Found by** a model testing the clients and connectors.

**How it showed.** A listener on a slow line got 1,250 of 1,800 messages, and the node exited after 31 s with no count.

**Cause.** Sessions had a fixed 30 s, and told the node nothing.

**Fix.** They have until 2 s before the node must leave. However one ends during a stop, it counts the one-way messages that no pong has followed, as the endpoint's peer's unconfirmed ones.

**Test.** `a_stop_gives_a_slow_reader_all_its_time` and `a_stop_counts_the_sends_that_a_peer_may_have_missed`.

# 4.9: a stop cut off OCapN peers that were slow to read

**Found by** a model testing the clients and connectors.

**How it showed.** A subscriber that had fetched a ticket was paused for 3 s during `shutdown()`, and heard 3 of 300 accepted sends. A caller that was paused lost a reply that had been ready. A peer that sent a one-way message during the stop lost most of those for it.

**Cause.** The fixes of 4.6 and 11.1 collided: a stop breaks the tickets' objects, and that aborted the session at once. So did a one-way message that the stopping node refused. And only calls counted as output that the peer had yet to read.

**Fix.** A stopping endpoint ignores such breaks, and after such a refusal only drops the peer's later messages. At other times either ends the session as a stop does, once the peer has read what it was sent. Replies count too, up to the moment at which the session begins to close, so a peer that goes on calling cannot put the end off.

**Tests.** `a_stop_delivers_its_sends_to_a_peer_that_has_fetched_a_ticket`, `a_stop_delivers_its_sends_to_a_peer_that_goes_on_talking` and `a_stop_delivers_the_replies_that_are_ready` in `crates/grano-ocapn/tests/stops.rs`.

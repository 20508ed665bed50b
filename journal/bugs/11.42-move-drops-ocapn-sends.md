# 11.42: a move dropped one-way messages to and from an OCapN peer

**Found by** a model testing the clients and connectors.

**How it showed.** A listener that was 2 s behind got half of 1,000 accepted messages when another tenant moved. The peer's own messages, waiting at a busy object, were dropped too.

**Cause.** OCapN can tell of one broken object only by ending the session. That broke its proxies at once, and cut its waiting messages off.

**Fix.** `parting.rs` first goes on in rounds, until one moves under 64 KiB and the peer has no one-way message waiting. Then this node refuses new ones, and empties the proxies.
The cost: the peer hears of the break half a second later, and up to 60 s behind a backlog.

**What stays.** The references do break in the end. So another node's message that is on its way at that moment is lost, as is what waits at other nodes or at busy objects after 60 s. `flush` then fails. Closing that gap needs those nodes' word that they have stopped, as a move has for its own objects.

**Test.** `a_session_that_ends_for_one_object_first_delivers_what_others_have_sent` and `it_also_starts_what_the_peer_has_sent_to_other_objects`.

**The rest is open.** Its expected failure is `grano-known-issues/scripts/ocapn_move_cuts_backlog.py`.

# 11.42: a move dropped one-way messages to and from an OCapN peer

**Found by** a model testing the clients and connectors.

**How it showed.** A listener that was 2 s behind got half of 1,000 accepted messages when another tenant moved. The peer's own messages, waiting at a busy object, were dropped too.

**Cause.** OCapN can tell of one broken object only by ending the session. That broke its proxies at once, and cut its waiting messages off.

**Fix.** `parting.rs` first goes on in rounds, until one moves under 64 KiB and the peer has no one-way message waiting. Then this node refuses new ones, and empties the proxies.
The cost: the peer hears of the break half a second later, and up to 60 s behind a backlog.

**That left other nodes' messages.** One that was on its way at the end was lost, as was a backlog of over 60 s. Silence had been taken for their word.
Now `ShutSenders` finds each session that holds one of the proxies, and shuts that lane, as a move does for a facet. The session ends once each has answered and its messages have gone, however long the peer takes to read them.
A holder is told of the break before her lane opens again. The cost is a look at all the exports of the endpoint's links, and a round trip to each holder.

**What no fix can reach.** OCapN cannot tell a peer to stop sending. So what it sends after the last pong meets an aborted session.

**Not covered, by reading.** No node is shut that has been handed a proxy and has yet to reach this one, or one that sends through a facet on this node.

**Test.** `a_session_that_ends_for_one_object_first_delivers_what_others_have_sent` and `it_also_starts_what_the_peer_has_sent_to_other_objects`.
For other nodes, `another_node_accepts_no_message_that_the_session_s_end_would_lose`.

**A regression.** The lull had stopped asking whether the peer's messages wait, so those that were read during the last wait were dropped. A tester found it, and the lull asks again. It also ends at a gap now, behind which the peer only loses more.
Their tests are `it_starts_what_it_reads_while_earlier_messages_wait` and `behind_a_gap_it_waits_for_no_lull_in_the_peer_s_feed`.

Waiting for holders also caused 11.64. What is left is listed with 13.3.

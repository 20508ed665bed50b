# 4.71: a neighbour's busy facet defeats an idle tenant's move

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A client streamed one-way messages to a facet, with `ready()`. Another tenant's move off that node gave up after 45 s.

**Cause.** The fix of 4.56 brought it. `Drain::is_lull` wants no message waiting to be forwarded at any staying tenant, and a forced lull refuses none of those.

**Fix.** After 3 s, and once nothing else is in its way, the move shuts out the senders who keep messages waiting at a facet. Their other references, and that facet's other senders, go on. See `drain/busy_facets.rs`.

That alone was not enough. On real processes the backlog took over 30 s to go, so a slower target would still have defeated the move.
A backlog is now let be if it moves on, waits for no promise, and its facet's peer holds no object of the tenant's. Only a later promise could lead such a message there, which is the rest of [4.63](4.63-move-loses-far-forwards.md).

| Option | Why not |
|---|---|
| Wait only for messages that came before the move | It refuses nobody, but a later one may be for the tenant that moves, which is 4.56 again. |
| Force the lull on promises too | That refuses the whole node's, for one sender's backlog. |

**Costs.** Giving an object to a neighbour takes one more lock, and so does dropping it. At first a neighbour that had ever held one counted for good. If the facet's peer holds one, the move still waits for the backlog, and gives up if that outlasts the grace. Its sender's `ready` waits, and her one-way messages are refused, until her backlog has gone and the move has cut.

**Tests.** `a_move_ends_beside_a_facet_that_is_kept_busy_and_refuses_only_its_sender` and the two after it, in `durable/senders.rs`.

**A liar.** A holder that says it has more to send got the whole grace, even after its revocation, so only a stop got past it. The host now looks through such a sender's exports, and goes on if none works.
`a_sender_that_says_it_has_more_keeps_a_move_waiting_only_until_it_is_revoked` in `strangers/senders.rs` shows that.

**No fix can do more.** A facet whose peer holds a moving object may forward its last message there. And a liar sends the same frames as an honest holder with such a backlog. So any rule that cuts in one run loses a message in the other.
A bound of three leases was built, and lost an honest folder's 20 messages of 20.

**Closed** by losing it in the open. [A move waits 4 s](../moving-without-a-lull.md) for a facet or for a holder who only says that she has more, and a later message is counted at its sender. The tests are in `durable/late.rs`.

# 4.71: a neighbour's busy facet defeats an idle tenant's move

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A client streamed one-way messages to a facet, with `ready()`. Another tenant's move off that node gave up after 45 s.

**Cause.** The fix of 4.56 brought it. `Drain::is_lull` wants no message waiting to be forwarded at any staying tenant, and a forced lull refuses none of those.

**Fix.** After 3 s, and once nothing else is in its way, the move shuts out the senders who keep messages waiting at a facet. Their other references, and that facet's other senders, go on. See `drain/busy_facets.rs`.

That alone was not enough. On real processes the backlog took over 30 s to go, so a slower target would still have defeated the move.
A backlog is now let be if it moves on, waits for no promise, and its facet's peer has never held an object of the tenant's. Only a later promise could lead such a message there, which is the rest of [4.63](4.63-move-loses-far-forwards.md).

| Option | Why not |
|---|---|
| Wait only for messages that came before the move | It refuses nobody, but a later one may be for the tenant that moves, which is 4.56 again. |
| Force the lull on promises too | That refuses the whole node's, for one sender's backlog. |

**Costs.** Giving an object to a neighbour takes one more lock. If the facet's peer has held one, the move still waits for the backlog, and gives up if that outlasts the grace. Its sender's `ready` waits, and her one-way messages are refused, until her backlog has gone and the move has cut.

**Tests.** `a_move_ends_beside_a_facet_that_is_kept_busy_and_refuses_only_its_sender` and the one after it, in `durable/senders.rs`.

**That last case stays open.** Its expected failure is `grano-known-issues/examples/case/cases/busy_facet_blocks_move.rs`.

# 4.56: a move lost a staying facet's forward

**Found by** a model reviewing stops and moves.

**How it showed.** A one-way message waited at a busy facet, while the tenant of the facet's target moved. The move succeeded, and the message never started.

**Cause.** A message's reach was that of its first target, so an unknown destination read as nobody's. And a forward on a promise counted as a call, which gets only the hold's 4 s.

**Fix.** An object is marked as a facet if any of its methods returns a `Forward`. A one-way message that is queued or parked at one prevents a lull, and so does its forward on a promise.

The mark is per object and not per method, since a busy object cannot be asked. It takes one of an identity's 57 random bits.
A forced lull does not refuse such messages: their reference works, and may lead nowhere near the move. So a move gives up beside a facet that always has one waiting.

**Test.** `a_move_waits_for_a_send_at_a_neighbours_facet` in `durable/senders.rs`.

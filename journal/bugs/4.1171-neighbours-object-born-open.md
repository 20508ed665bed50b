# 4.1171: a neighbour's object that was fetched in a hold came open

**Found by** a model testing posts and moves.

**How it showed.** A call to a moving tenant returned her neighbour's object. Its caller had about 1,000 one-way messages accepted, and none started. They were counted.

**Cause.** The ShutLane went ahead of the descriptor, so it found no session and was dropped.

**Fix.** The descriptor itself shuts the lane, as part of [one rule](../being-shut-travels-with-a-gate.md), which also gives the cost. By reading, an open export that was sent again before the search for lanes had reached it was also taken for one that was born shut. It is now awaited.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`.

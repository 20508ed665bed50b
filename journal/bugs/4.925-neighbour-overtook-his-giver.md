# 4.925: a recipient on the host's node overtook his giver across a move

**Found by** a model testing references that follow.

**How it showed.** Alice wrote to Carol's object during the hold, and handed it to Bob, on Carol's node. His write started at the next home before hers. No call failed.

**Cause.** The hold learnt that it must finish her write only when her call to Bob *started*. That call was still queued at the cut.

**Fix.** It learns that as the reference is read, unless Bob leaves with Carol. His calls are then held too, and would add work without end.

**Test.** `a_neighbour_who_is_handed_the_object_during_the_hold_does_not_overtake` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** One more test for each reference that is passed back to a neighbour.

# 2.95: `Node::peer` made a second Carol on the keeper that served her

**Found by** a model building a workspace as a newcomer.

**How it showed.** A sign-up was repeated while Carol's node was drained. The keeper made a new Carol, and commands that named her became ambiguous.

**Cause.** The guard was in the command's `tenant add`, and not in the library under it.

**Fix.** It has moved into `Node::peer`, which refuses. Returning the Carol that it serves was rejected: names belong to one node, so she may be another person.

**Test.** `a_keeper_makes_no_namesake_of_a_peer_that_it_serves`.

**Seen failing.** With the fix taken out, the keeper makes a second Carol.

# 11.73: a move told clients that "the peer was removed"

**Found by** a model building a workspace as a newcomer.

**Cause.** A move takes the peer off its old node as a removal does. Only a session with messages to flush was told the difference.

**Fix.** Every session that a move breaks says that the peer has moved. Seven other places in the runtime, such as a neighbour's call or one that was already queued, know only that the peer has left. They now say "the peer has moved, or was removed".
Carrying the reason to each would add state to the paths of a call, for a word.

**Test.** `the_holders_of_a_peer_that_changes_nodes_are_told_that_it_has_moved`.

**Seen failing.** With the fix taken out, the holder is told "the peer was removed".

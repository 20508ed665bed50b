# 7.41: another caller's panic dropped a saved facet's forward

**Found by** a model testing saved state.

**How it showed.** A saved object forwarded one-way messages, and another caller's method changed it and panicked. A forward that was waiting for its route or for room vanished. Later ones passed the gap, and `flush` succeeded. In a flood with no fault but the panics, 4 to 12 of 200,000 were lost.

**Cause.** A rollback drops the work that methods have left for later, since that may have seen the undone change. A waiting forward counted as such work. The trail knew of a forward only once it was sent, so it saw no loss.

**Fix.** A waiting forward holds only what its own turn made, so it outlasts a rollback (`Remainder::Message`). It also has an `Unsent` token from its start. Whatever drops that token records the loss, and only then lets the sender's later messages go.

**Cost.** None known.

**Test.** `a_parked_forward_outlasts_another_caller_s_panic`. No test aims at the token's drop: the known ways to it, such as a failed save, break the reference themselves.

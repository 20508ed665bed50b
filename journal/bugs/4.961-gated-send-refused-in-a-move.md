# 4.961: a move refuses one-way messages through a gate that it is waiting for (open)

**Found by** a model checking the tests that the fix of 4.890 had changed.

**How it shows.** A slow object is behind a gate of a tenant that moves. Once the move has caught up with its own work, new one-way messages through that gate are refused at their sender until it ends: 29 of 30 in the test, where 0.6.0 took all. None is lost.

**Cause.** The move shuts its lent gates to learn that nothing is on its way through them. The Flush that this replaced refused nobody, but could wait for itself.

**Not fixed.** No fix has been tried. The old bug kept hand-backs waiting for 45 s, which was worse.

**Test.** `gated_send_refused_in_a_move.rs`, an expected failure.

# 4.1210: a move waits for a job that waits for the move (partly fixed)

**Found by** a model testing moves and TCP workers.

**How it shows.** A leaving tenant's one-way job gives Bob a reference that follows, and waits while he hands it on to Dave. The move stands still for 4 s and tries again, and the tenant's direct senders are refused meanwhile. Nothing is lost.

**Cause.** A shut holder passes such a reference on as a promise, which settles when the move is over, so that no recipient overtakes her at the next home. The move waits for the job.

**Fixed in part.** [Shutting gifts first](../gifts-are-shut-first.md) had made holders do that from an earlier step, while new jobs still came. They no longer do, and `durable/following/lost_recipients.rs` shows it. The cost is that such a holder's lost recipient is awaited while direct senders are refused, as it was in 0.6.0.

**What is left.** A job that is running at the last Shut still meets it. Bob's node cannot tell that his method works for a one-way message of the host's: that mark goes only one hop. It would have to travel with the calls, and the hold would have to honour such a hand-off. That is not tried.

**Test.** `move_waits_for_put_off_hand_off.rs`, an expected failure.

# 9.920: backlogs at busy objects stop a sender's calls to an idle one

**Found by** a model testing the runtime's threads.

**How it showed.** After a few bursts to busy documents, a call to an idle one waited at its sender until those were free. It took several workers.

**Cause.** A message that waits at its object gives its credit back. That step was dropped if the link was busy, and the mailbox never tried again. The link also declined it, for good, while 64 MiB of the session's messages waited.

**Fix.** The step is left in the link's tray, and the link never declines it. A session with too much at its objects has its credit withheld instead, until it has less.

**Tests.** `bursts_at_busy_objects_give_their_credit_back_though_their_link_is_busy`, `a_session_with_too_much_at_busy_objects_goes_on_once_it_has_less`, and the simulator's `a_step_for_a_busy_link_is_left_exactly_once`.

**Cost.** Four bytes for each session, and one comparison for each start.

# 3.39: a revoked caller's timed post was still delivered

**Found by** a model testing saved state and posts.

**How it showed.** A guest scheduled a payment while the payee's node was down. She was revoked after it fell due. When that node came back, the payment ran.

**Cause.** A timed post to another object is an alarm whose turn writes a letter. The letter did not keep the alarm's access.

**Fix.** It does now, and the courier sends it under a guard of that access. Once that has ended the letter is withdrawn like any other, so one that has already run is not refunded. Letters of format 5 have no access.

**Cost.** Letters of different accesses go in different rounds. One whose sharer's node is silent holds up its stream, until that answers or the host revokes the share.
It has also caused [3.45](3.45-deletion-withdraws-due-post.md).

**Test.** `a_timed_post_that_waits_for_its_receiver_still_ends_with_its_callers_access`.

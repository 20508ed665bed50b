# 10.811: a piped call could run at both homes of a move

**Found by** comparing, line by line, what a link does when it clears a call with what it does for a note of a start under its clearance. It was never released.

**How it showed.** A call was piped on an answer that turned out to be a reference which follows, and a worker other than the link's owner had the object. The call was still running at a move's cut. Its caller sent it again to the next home, and got that answer.

**Cause.** A piped call arrives with no object, and its row names the root until the call is cleared. The note marked the row as running and left that name. A move interrupts the running calls of the objects that it gives passes for, so it missed this one, and the holder takes every unanswered call for one that has not started.
The wrong name also charged a large reply to the lane in which its session opens tickets.

**Fix.** The note carries the object.

**Test.** `a_piped_call_that_is_running_at_a_move_is_not_sent_to_the_next_home`, with each worker as the object's.

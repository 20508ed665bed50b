# 9.1012: replies on slow paths stall those on a fast one

**Found by** a model trying to break the fix of [9.11](9.11-late-answers-pass-the-budget.md), which caused it.

**How it showed.** While large replies came over two slow paths, a fast node's came at one a second.

**Cause.** Their reservations took all of the caller's room for replies, for as long as they were on their way.

**Fix.** That fix is undone, and replies wait for no grant. 9.11 is open again.

**Test.** None is added, since the code is gone.

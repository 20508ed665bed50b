# 4.45 A facet that waited was still refused for a call whose reply was dropped

**Found by** a model testing the fix of [4.43](4.43-facet-refused-after-a-wait.md), which had missed it.

**How it showed.** A saved account made 8 debits and called a facet, dropping the replies. The facet waited 1 s and passed each on. In a stop or a move, 4 credits were refused.

**Cause.** Such a call counts as a one-way message, but has a weaker claim, which that fix did not look at.

**Fix.** Its method gets the same allowance, at the same cost.

**Test.** `a_facet_that_waits_first_passes_its_backlog_on_but_a_loop_is_still_refused`.

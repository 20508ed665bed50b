# 4.98 A move can refuse an open

**Found** by the outside check: in one run with a move every 1.5 s, one open in 380 failed as `Overloaded`, with "the peer is leaving its node". Nothing was lost, and a retry works.

**Cause.** The fix of [7.63](7.63-forward-starts-after-cut.md). While a caller has forwards that may yet start, her calls to a peer that has left fail as `Overloaded`, so that she does not take that for a break. An open is such a call, and it looks for its host elsewhere only after a break.

**Fix.** `is_unserved` accepts that refusal too, so the open goes on to the new home. No release had this.

**Test:** `a_ticket_opens_throughout_a_move_that_waits_for_its_openers_forwards`. The same scene, as an expected failure, showed the refusal ten times in ten before the fix, and passed after it. The outside check was not run again.

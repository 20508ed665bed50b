# 4.98 A move can refuse an open

**Open.** Found by the outside check: in one run with a move every 1.5 s, one open in 380 failed as `Overloaded`, with "the peer is leaving its node". Nothing was lost, and a retry works.

**Cause.** The fix of [7.63](7.63-forward-starts-after-cut.md). While a caller has forwards that may yet start, her calls to a peer that has left fail as `Overloaded`, so that she does not take that for a break. An open is such a call, and it looks for its host elsewhere only after a break.

**Likely fix.** Let `is_unserved` accept that refusal too.

**Expected failure:** `move_refuses_open.rs`.

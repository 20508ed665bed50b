# 12.11: the audit's excuses are wider than the manual

**Found by** a model reading the audit's checker.

**How it showed.** By reading. It excuses refusals while anybody moves, late posts while any process is paused, and every break after any try at a move.

**Cause.** `is_refused_for_a_move`, `is_late` and `may_have_lost_a_gate` do not ask whether that event could have had this effect.

**It is open,** but for the first excuse, which is gone. Its expected failure is `grano-known-issues/scripts/audit_excuses_late_post.py`. That plants a late post in a record.

# 11.51: under uvloop, calls never ended

**Found by** a model testing the fixes of the clients' streams and loops.

**How it showed.** Twenty tasks that called in a loop all hung within 10 s.

**Cause.** uvloop's handle for a timer that is due at once has no `when`. Asking for that raised before a turn's events were handled.

**Fix.** The engine keeps the time itself.

**Test.** `test_a_timer_need_not_know_its_time`.

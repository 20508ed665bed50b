# 4.40 A keeper dropped its sends while one of release 0.2.0 served

**Found by** a model testing the fix of [6.32](6.32-removed-peer-flushes.md), which caused it.

**How it showed.** In a rolling upgrade a new keeper handed over to an old one, with 100 sends queued at a busy object. It dropped them all after 8 s.

**Cause.** The old release grants no lease. That was excused only in the home.

**Fix.** It is also excused in the keeper that serves.

**Test.** `a_keeper_goes_on_delivering_while_one_serves_that_grants_no_lease`. It gives the keeper that serves a root with no such method, in place of a running node of 0.2.0.

**Cost.** Until all three are upgraded, a keeper that is cut off from the home can miss a removal.

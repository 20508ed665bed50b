# 10.12 A first dial failed while a cable was out

**Found by** a model that tried to break the fix of [10.10](10.10-first-dial-gives-up.md).

**How it showed.** A hand-off between two machines on one switch failed in a cut of 3.7 s, with "No route to host" or "Network is unreachable".

**Cause.** Any error of a TCP dial but a time-out counted as proof that nobody listens, and the dial was given up after 2 s. In mending 10.10 I added hang-ups, and did not ask what the other errors prove.

**Fix.** An unreachable host or network is silence, and gets the lease.

**Test.** `a_first_dial_outlasts_a_short_time_with_no_route` in grano's `links` suite.

**Cost.** A dial to an address that has no route fails after a lease, where it took 2 s.

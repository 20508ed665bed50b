# 11.44: after a step of its wall clock, a JavaScript client's calls start late

**Found by** a model testing the clients and connectors.

**How it showed.** After a step of 3 s, a call with `startWithinMs: 500` started after 2 s. After one of 60 s, with a second of lost packets, a call started after its `OutcomeUnknown`.

**Cause.** `now()` takes each jump for a sleep, and adds it to the core's only clock. That is safe for stopping oneself, but not for judging that the other side has stopped, or for deadlines that the host converts.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_clock_steps.py`. That shows the deadline.

# 11.44: a step of JavaScript's wall clock let calls start late

**Found by** a model testing the clients and connectors.

**How it showed.** After a step of 3 s, a call with `startWithinMs: 500` started after 2 s. After one of 60 s, a call started once its caller had been told of the break.

**Cause.** Each step was taken for a sleep. That is safe for ending the client's own lease, but not for judging how much time has passed on other nodes.

**Fix.** Node asks the system's uptime, which counts sleep and no step. A page has no such clock, so for 10.5 s after a jump it allows for both: it takes the jump off each `startWithinMs`, and holds back errors, `revoke` and `close` for as long.
The cost: a page that wakes hears of its breaks up to 10.5 s later. That wait fits the default lease, and a host with a longer one outlasts it.

**Test.** `outlastClockStep` and `awaitFenceAfterClockStep`, in Node and in Chromium.

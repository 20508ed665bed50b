# 11.59: hung nodes under other names kept a page from a healthy one

**Found by** a model trying to break the clients' fixes.

**How it showed.** Each node had its own name at one proxy. After that closed its connections, the healthy node's reference broke.

**Cause.** 11.47's fix compared host names. Chromium queues handshakes by address, which a page cannot see.

**Fix.** With 11.61 this was the second fault in that rule, so `handshakes.ts` replaces it. Every URL may dial. One that has waited for a second closes the handshakes ahead of it on its port, which dial again behind it.
Each miss makes a URL wait a second longer, up to four, so hung nodes lose their turn and slow handshakes still end. Another name gives way only if it has missed before, or the waiter has references to lose.
The cost: handshakes that take over a second can be started again needlessly.

**Test.** `handshakes.test.ts`, with a model of that queue. 11.47's test in Chromium stays.

**A regression.** A tester found that handshakes of 2.5 s closed each other for longer than a lease. A turn now lasts twice as long as the last handshake took, between 1 and 4 s, and 4 s until one has ended. It begins again whenever a socket opens. That alone failed 11.47's test, so one with references to lose still waits only 1 s for one with none. The test is "slow handshakes do not close each other".

# 4.72: an old home drops what its tenant had sent

**Found by** a model reading the journal, where it was a cost of [6.39](6.39-old-home-delivers.md).

**How it showed.** Carol sent a one-way message to a busy object on a third node, and moved. Her two homes were then cut off from each other. After a cut of 3 s it started, and after one of 9 s it never did.

**Cause.** Nothing of hers may start once she has been removed. So the old home delivers only under a lease of 8 s from her new ledger, and breaks her sessions when that runs out.

**It is open.** These were thought through, and none was built.

| Option | What is in its way |
|---|---|
| The move waits until her messages have started | Any slow receiver could keep her from moving. |
| A removal waits until each old home has heard of it | Beside one that has crashed, that takes ten minutes, and every later home must know of them all. |
| The receiver holds her messages while the lease is out | It loses nothing. It needs a new frame, and a lease that can be granted again after it has run out. |

Its expected failure is `grano-known-issues/examples/case/cases/old_home_drops_sends.rs`.

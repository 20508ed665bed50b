# Clients count time

**Problem.** A client's heartbeats share a thread with its program. Four bugs (11.31 to 11.34) broke its links though no step took over 50 ms: its limits counted jobs, items and datagrams.

**Decision.** After 10 ms, grano starts no more of the program's code until the event loop has been to the socket. The core's turn ends by the clock, and each package has a `Pace`, through which replies and items reach the program.

| Option | Why not |
|---|---|
| A pass of the event loop for every turn and item | A batch has up to 16,384 items, and a pass between two replies would send each next call in a datagram of its own. Not measured. |
| A timer of 0 ms as the pass | Hidden tabs put timers off. `setImmediate` and a `MessageChannel` are used, also for a turn that is due at once. |
| Pacing only turns and `items`, as the first prototype did | It passed the finders' scripts. But 600 replies that come together, with 20 ms of work after each, are one chain of wakings too. |
| A thread for heartbeats | A client that really hangs would then hold its references for ever, and the core has no threads. |

Replies wait in one line, so they still wake their callers in order. In JavaScript a turn that is due goes ahead of that line after each pass, or heartbeats would wait behind it.
Node reads at most 32 datagrams in a pass, so a slice that was used up is followed by more passes while datagrams come, for up to 50 ms.

**What stays.** One step of 10 s still breaks the link, as does a chain of the program's own microtasks or tasks that awaits nothing of grano's.
JavaScript wakes a caller a few microtasks before her code runs, so a slice can overrun by a few steps.
A later tester broke links through that, and through two more gaps (11.48 to 11.50). Pacing only what grano wakes is not enough: the socket must be served from within commands, or off the program's thread.
`clients-serve-between-steps.md` has what replaced it.

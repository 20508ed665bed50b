# The ledger on the test network's clock

**The problem.** A node on a test network followed tokio's clock, but its ledger had a thread of its own and read `CLOCK_BOOTTIME`. So a paused clock had to be held to real time for as long as a node had keepers.
Every takeover cost a test five real seconds, and a race around one could only be waited for.

**The design.** On a test network the ledger's tasks run on the test's runtime (`Ledger::open_on`). A real node keeps its thread, its clock and its store.

| Problem | Answer |
|---|---|
| A node's tasks, openraft's among them, used to end with its runtime. | They are spawned through `tasks::spawn`, which ends them together, and runs one at a time. A real node pays one failed look at a task-local for each spawn. |
| Dropping a node blocks until its store has closed, and so blocks the test's only thread. | The driver is a shared future. Whoever waits for it drives it. |
| The disk's thread finishes in real time, and a paused clock would run ahead. | `Paced` blocks the runtime while the real store works, and reports a sync after a virtual millisecond. With no such time, a loop of saves would stop the clock. |
| Tokio holds a paused clock while blocking work runs, and three such jobs waited for the ledger: a backup, a migration's save and a stop. | Each now waits as a task. |

## Other designs

These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| Keep the thread, with a paused runtime that is stepped beside the test's | Every message would cross threads, and the product would need tokio's `test-util`. |
| A store in memory | Tests copy, wipe and restore real folders. |

## How quick

Three nodes that keep each other's ledgers, in the test profile, on a loaded machine:

| Scene | Virtual | Real |
|---|---|---|
| Takeover | 5.4 s | 0.07 to 0.11 s |
| Takeover and hand-back | 5.8 s | 0.18 to 0.28 s |
| Move, with syncs of 250 ms | 4.2 s | 0.17 to 0.24 s |
| Backup, loss of the disk, and restore | 4.6 s | 0.30 to 0.36 s |

A move with syncs of 1 ms takes 12 virtual milliseconds, which is less than its real work.

## How far a seed repeats

Each scene was played 14 to 18 times with each of two seeds. The takeover, the move and the restore had one history each, to the millisecond and the log entry. The hand-back had two, 20 ms apart, in about equal numbers.

My guess was the threads that read from disk. Running that work on the test's own thread left the same two histories, and one restore of 35 then ended 2.6 s sooner. So it was not kept.
What is left, by reading, is tokio: `select!` and the order in which a `watch` wakes its receivers are random, and only `--cfg tokio_unstable` lets a program seed them. Hash maps' orders and the pauses between retries are not seeded either.

The two seeds gave different keys but the same times, since the ledger's timing has little chance in it. To explore timings, a test must vary its own pauses and sync times.

## Expected failures

| Issue | Now |
|---|---|
| 2.77, 9.40 | Strict, on the test network in place of real processes. |
| 4.71 | Strict, and unchanged. |
| 10.1, 10.4 | Strict, in the simulator in place of `tc`. Their causes are in the link and the transport, and the test network has no narrow paths. |
| 10.31 | Strict. It searches up to 5,000 seeds, since a fixed thousand, with two hits, could lose both to any change. |
| 9.13 | Still a race. In the simulator the neighbour's call was quick enough, at 125 and at 20 kB/s. My first version seemed to show it, but awaited the reply to a one-way message, which its control gave away. |
| 8.1, 10.8, 10.34 | Still races. The first needs a ledger over the real transport, and the others the kernel's TCP. |

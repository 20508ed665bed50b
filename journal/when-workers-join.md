# When a second worker joins

## The problem

With [several workers](workers.md), the main job [lost](workers-measured.md) the cores that the port had gained, and `federation`'s p99 doubled. Either the link locks were dear, or nodes spread when they need not.
The first sign was a profile of four nodes at the ordinary rate: over a quarter of the sending was done by further workers.

## The experiment

One build without LTO took the rule from the environment (commit `f93c7a97`), and each node logged its workers every second. Runs lasted 12 s, of which 5 were warm-up, with the checker on. All were valid, with no error.
Two ran at once, on 16 cores each of a 32-core EPYC virtual machine. It was slow: the busiest node needed 0.9 of a core. So compare the rows only with each other.

| Workload | Rule | Workers | Cores | Thousand sleeps a second | Share excess, ms: p50 | p99 |
|---|---|---|---|---|---|---|
| `federation`, 12 nodes | Before | 26; 30; 26 | 12.1; 12.3; 11.9 | 29; 29; 28 | 5.8; 7.9; 6.3 | 25; 34; 22 |
| | **Kept** | 15; 14; 15 | 10.9; 10.6; 10.8 | 18; 18; 19 | 4.7; 4.5; 4.5 | 24; 22; 18 |
| | Never spread | 12 | 10.5 | 16 | 3.2 | 16 |
| `brindlewood`, 10 nodes | Before | 23 | 12.1 | 37 | 2.8 | 8.7 |
| | **Kept** | 17 | 10.9 | 32 | 2.2 | 7.9 |
| | Never spread, under a profiler | 10 | 9.2 | 16 | 2.3 | 16 |

So the guess was right. A node that one worker could carry ran two or three, and in `federation` they took a seventh more cores for a longer wait.

## The rule

Three things in `crew/balance.rs` had the same fault: they took a moment for a trend. They were timed only together, and each has a test that fails with the old rule.

| Before | Now |
|---|---|
| A burst or a pause of 30 ms brought a second worker. | A lone worker must stay full for about 100 ms. Later ones join as quickly as before. |
| One heavy reading restarted the half second after which two workers become one. | It undoes four light ones. |
| A surge after a lull counted as a failure to become one, and kept workers apart for up to two minutes. | It counts only if the two loads had added up to a full worker. |

That gains 11% of the cores in `federation`, and a quarter of its median. Its p99 is lower in each pair, but the ranges overlap. A sudden overload now waits 70 ms longer for its second worker.
In one ramp each, by steps of a fifth, four cores carried 299,000 messages a second with either rule. One core failed the first step, of 120,000.

**Some nodes still spread,** most in `brindlewood`. A worker's busy time is a poor sign of need, since its work gets cheaper as its turns get longer. Judging by how long messages wait was not tried.

## Wrong guesses

- **The locks cost `micro call`.** Beside `36f22108`, which has one lock, it made 407, 393 and 306 thousand calls a second against 371, 431 and 328. That is no fall from 1.9 to 1.1. So taking a link's lock fewer times was not tried.
- **`micro scale` is held back by tokio's threads.** It has none. Its eight callers all call the same 1,000 objects, so most messages are probably read by a worker that does not have their object. Four cores gave 1.3 and 1.4 times one here, and 2.5 on a slower machine.
- **A node that is short of a core does not spread.** A first try of the experiment met a host that withheld three tenths of the CPU asked of it, and every build fell seconds behind. Twelve nodes ran 48 to 57 workers by the old rule.
  They had at most 300 errors, where one worker each had about 30,000.

## Calls with 64 in flight

They fell to 0.7 of the release before the locks, and `36f22108` is as slow. A slice [may overrun](replies-and-sends.md) until it has had 64 jobs, so all the calls travel together, and the two ends take turns instead of working at once.

| A slice overruns | 64 in flight | `call` | `save` | `mint` |
|---|---|---|---|---|
| **Until 64 jobs (kept)** | 168; 175 | 639 | 37; 31 | 14 |
| Until 24 | 314; 267 | 516 | 34; 25 | 12 |
| Only if the last left jobs behind | 269; 257 | 526 | 34; 34 | 8 |
| Never | 284; 269 | | 0.65 of the first row, on another machine | |

These are thousands a second, with four cases running at once. Each cure gains over half, but each also had a lower figure in cases that are further from their goals. Single runs cannot tell that from noise, so nothing changed.

## What is left

[The profile](../docs/performance.md#beside-the-roof) is flat: no function takes 4%. The largest are waits for memory: the session's row in a send, and the peer, the claim and the object in a turn. Together those are about 3%.
Running an idle object's method straight from the datagram would attack the vat's fifth of the time. It is not built.

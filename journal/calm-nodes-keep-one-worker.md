# A calm node keeps one worker

## The problem

In one quiet run, the calm main job took [13 to 15% more cores](credit-and-owners-beside-0.5.0.md) than 0.5.0. The goal was a quarter fewer. Instructions had risen by only 1 to 4%.

All runs here are of seven of `brindlewood`'s nodes at their usual rates, with half their objects and under a third of their tickets: 210,000 messages and 14,600 shares a second, for 12 s. They had ten cores of a virtual machine whose other cores were compiling.
The builds are incremental `--release` ones. The machine has no hardware counters, so profiles sample its clock. Every run was valid.

## Where the time goes

`17d12099` took 6.44 cores and `cbb0bd26` took 6.29, on seed 53500. So credit and link owners are not the cause. But about 25 threads were at work in both, for seven nodes.
With each node kept to one core, `cbb0bd26` took 4.52, 4.95 and 4.75, on seeds 53500 to 53502.

The limit is the [roof](../docs/performance.md#beside-the-roof), which is 0.35 cores for this load. These are the 4.75, by call stacks.

| Computing | Cores | Sending, on disk or asleep | Cores |
|---|---|---|---|
| Reading batches, up to the mailbox | 0.67 | `sendmsg` | 0.44 |
| Sending messages and shares | 0.60 | The transport and its cipher | 0.40 |
| The generator and the checker | 0.58 | The ledger's threads | 0.40 |
| Scheduling, and polling tasks | 0.50 | `recvmmsg` | 0.12 |
| Checking and making signatures | 0.23 and 0.13 | Going to sleep, and waking | 0.11 |
| Starting turns, and replying | 0.23 and 0.11 | | |
| Tickets; sealing batches | 0.12; 0.10 | | |

A share took 1.7 ms, and the slowest 1% over 3.9: 0.65 and 2.05 ms to Bob, and 0.97 and 2.6 from there. It may wait for four ticks of 400 µs on its way.
No line of grano's has 1%. The largest are waits for memory: prefetches that queue behind each other (1.4% in all), and rows in slabs (3%).

**A node takes 0.60 of a core with one worker, and 0.83 to 0.90 with two.** The second brings its own ticks, and messages and replies cross between cores. These are thousandths of a core, by the code that was running.

| | Vat | Protocol | Kernel | Runtime and transport | Allocator and libc | All |
|---|---|---|---|---|---|---|
| As it ran | 1,163 | 1,125 | 999 | 377 | 501 | 6,358 |
| One worker each | 958 | 877 | 696 | 206 | 341 | 5,058 |

## The cause

Setting up fills a node, so it spreads. Two workers then try to become one. If that one was full for 30 ms in the next half second, the try had failed, and the limit for the next fell, and crept back over about a minute.
A burst, a page fault or a busy host is enough. In the trace, three nodes of seven stayed apart for the whole run. So a run's cores depend on how many nodes were unlucky.

0.5.0 has the same rule, and its own runs spread from 6.97 to 8.07 cores. We had no build of it, so **that this explains the 15% is likely, and not shown.**
[An earlier entry](when-workers-join.md) found the same, and calls its rule kept. It was [held back](last-experiments.md) from a release for another reason, and never came back.

## The options

`a99a0bde` has all three behind switches. This is one run of each, on seed 53503.

| Rule | Workers for each node | Cores | Share p99, ms |
|---|---|---|---|
| As it was | 1.61 | 5.83 | 10.0 |
| **A failure earns a pause of 1.5 s, and each further one four times that. A heavy reading undoes four light ones, not all.** | 1.06 | 4.96 | 5.1 |
| The same, and a lone worker must stay full for 100 ms before it spreads | 1.00 | 4.98 | 4.7 |

The third is the earlier entry's. It gained nothing more, and would make a real surge wait 70 ms longer for its second worker. `b1d75881` is the second.

## What it gains

The later build also has [cheaper calls and signatures](fewer-moves-and-atomics.md). It is `9df310d4`, and `a0121c8b` on the last seed.

| Seed | 53504 | 53507 | 53508 | 53515 |
|---|---|---|---|---|
| Workers for each node: before; after | 2.00; 1.16 | 1.12; 1.08 | 1.02; 1.08 | 1.00; 1.00 |
| Cores | 6.60; 5.34 | 4.81; 4.82 | **4.58; 4.99** | 4.06; 3.95 |
| Share p99, ms | 12.8; 5.2 | 4.9; 4.3 | 4.5; 3.6 | 6.2; 2.6 |

The old rule left nodes apart in four runs of seven, and the new in none of five, though one node took 8 s on seed 53508. **Where the old rule was lucky, there is no gain.** Where it was not, the gain is 15 to 19%.
Part of the lower p99 is that 14 workers had queued for ten cores. A larger machine would show less.

## What it costs

A node that really needs two workers, and has under 1.3 cores in them, now tries four times in its first minute where it tried once. Each try fills one worker for about 30 ms.
Four nodes at 2.5 times the rates, on seeds 53505 and 53506, had **a p99 of 44 and 18 ms, against 15 and 13** by the old rule, and took 7.23 and 6.78 cores against 7.22 and 6.15.
Twelve workers shared ten cores there, and the runs differed from their first second, so it may be noise. It needs a run on an idle machine.

## What stands in the way

- A node that has ever had two workers goes on paying for trays, link locks and the large table of claims. On a large machine that is every node, because of its set-up.
- Busy time is still the sign of need, though a worker's work gets cheaper as its turns get longer.
- With one worker the job is 11 to 14 times its roof, and no part of it is large. The profile-guided build is the one change known to gain a tenth.

# A fair measure of overload

## The problem

`micro overload` said that 61% and 34% of the peak got through at 2 and 5 times the load. Much of that was the harness.

- A late generator took 4,096 arrivals of each kind in turn, so it issued 6.5 times too many shares. Only messages counted.
- It issued every late arrival. Five seconds at five times the load left 40 s of work, so no runtime could recover in 1 s.
- The ramp's peak was 514,000 a second, where saturated nodes carried 670,000.
- One peer ran arrivals, the timing of shares and repairs, 4,096 in a job. After a break its tasks waited 260 ms.

## What was chosen

Arrivals go in order of time. In the overload cases, one that is 20 ms late is dropped and counted. The peak is the higher of the ramp's and the saturated rate, so a runtime that collapses cannot lower its own bar.

Each generator has a peer of its own. Sixteen peers do repairs in jobs of 64, and sixteen wait for first replies. One of each would get a single short visit in each round of a busy node, and fall behind.
Timing a share on Bob's own peer was rejected, because a peer that goes home from a keeper may take its tasks with it. Timing it in the reply's callback would leave out a wait that a program has.

## How large a job of arrivals may be

The generator shares a core with its node, so its job's size decides how the core is divided. These are single runs of b168c65's runtime on a very busy machine:

| Arrivals in a job | Goodput at 2 and 5 times | Calls' p99 in the worse burst | References broken |
|---|---|---|---|
| 64 | 137% and 141%; 79% and 85% | 42 ms; 1.5 s | 0 |
| 512 | 101% and 104%; 88% and 99% | 2.5 s; 1.6 s | 0 |
| 4,096 | 53% and 167% | 3.4 s | 0 |
| 8,192 | 38% and 11%; 23% and 17% | 4.5 s; 3.9 s | 27,262; 33,018 |

Figures far above 100% show that the machine's speed changed between the search for the peak and the burst.

The first guess was 8,192, to keep the load as heavy as possible. But on a peer of its own, such a generator takes most of the core, and no time is left to serve with. With 64 it can wait behind the tenants, so
that no queue builds. 512 built queues of seconds in both runs and left the node its time, so it is the default. `--batch` gives the others.

Workloads first kept 8,192, since they drop nothing. That was wrong too. In `storm` with 1% loss on four cores, the generators issued 27 million arrivals and only 134,000 shares arrived, with 19,540 late frees.
With 512 they issued 12 million, as the old harness had, and 400,000 shares arrived with no violation. So workloads use 512 as well.

## One host

A generator that drops what is late slows down with its node. So `micro hotspot` sends the overload from three nodes that have time to spare, to one with methods of 60 µs.
At b168c65 that host ran 14,200 a second. In two runs, 88 to 95% of that got through at twice the load and 82% at five times, with a p99 of 2.8 to 4.2 s and up to 19 s to recover.
In three bursts of four it also stopped serving its ledger, which broke 5,498 references.

# When to flush, and when to wake

## The problem

Packets and wake-ups cost far more than frames. With every turn's output sent at once, Brindlewood took 8.9 cores. But holding
output ruins a caller who waits for each reply, and any delay to a hand-off goes straight into the share p99.

## Holding and napping

Hand-off traffic always leaves at once. Other output is held on a busy node, and the worker naps between turns rather than being
woken by each packet. The load is `brindlewood.toml` cut to 17 s and 600,000 objects, on 16 cores of an AMD EPYC virtual machine,
with another run on the other 16. Medians and ranges of three runs at `f42a080`, where environment variables set both times:

| Hold | Nap | Cores | Share p50, ms | Share p99, ms | Call p99, ms |
|---|---|---|---|---|---|
| 2 ms | none | 6.59 (6.56-6.72) | 0.66 | 1.55 (1.49-1.76) | 5.0 |
| 2 ms | 100 µs | 6.73 (6.70-6.88) | 0.71 | 1.41 (1.39-1.46) | 4.9 |
| 1 ms | 200 µs | 6.15 (6.06-6.21) | 1.00 | 1.73 (1.70-1.74) | 3.5 |
| **2 ms** | **200 µs** | 5.82 (5.75-6.01) | 1.00 | 1.78 (1.68-1.81) | 5.1 |
| 2 ms | 400 µs | 5.03 (4.98-5.31) | 1.55 | 2.50 (2.40-2.59) | 5.7 |
| 2 ms | 600 µs | 4.62 (4.55-4.79) | 2.11 | 3.30 (3.26-3.33) | 6.4 |

Single runs of an earlier build, without naps, gave 8.9, 7.4, 6.8 and 6.6 cores for holds of 0, 1, 2 and 4 ms. Longer holds gain little,
because a hand-off flushes the link first.

The share p99 comes before cores, so the default is the longest nap that barely moves it. No setting reached 4 cores. The guess
was that the kernel would be most of the cost. With these settings a profile put it at under a third, with the rest in the core, signatures and the ledger.

## Telling open loops from closed

A rule on the packet rate alone would hold a caller who makes 15,000 calls a second one at a time, and one on the number of busy
links would hold a caller who visits nodes in turn. Neither was built. Instead the node tries holding for 10 ms, and keeps on
only if work still arrives at 70% of the rate before. A closed loop fails the trial, and trials then recede to one in 2.5 s.

## Two things that were wrong

Jobs first ran for 200 µs before a flush. With 256 calls in flight the whole batch then bounced between the nodes, and each idled
half the time: 814,000 calls a second, against 1,433,000 with 25 µs (single runs). The slice now follows what a flush costs.

A recipient waits behind the gifter's earlier calls, and those were being held, so writing and then sharing cost the whole
hold. Making a certificate now flushes the link to the host, if that reference has a call waiting.

## A cheaper nap, and less waiting for it

A test program showed that one 200 µs sleep costs 24 to 26 µs of CPU on these virtual machines, which is most of a core over the main job's ten nodes. A profiler barely sees it.
Of that, 10 µs is reprogramming the core's clock, which happens only when the new timer is the earliest. With two alarms, each set a beat ahead, a sleep costs 15 µs. So naps now end on a steady beat.

A share waits for four turns. Two changes shorten those waits: a worker polls once more before it naps, and the steps of a hand-off run and leave before a turn's other jobs.
`brindlewood.toml` cut to 16 s, on an idle machine (AMD EPYC, family 25). Medians and ranges of alternating runs; the first four rows and the last four ran on different machines.

| | Runs | Share p50, ms | Share p99, ms | Call p50, ms | Cores |
|---|---|---|---|---|---|
| Release 0.1.0 | 3 | 1.01 | 1.82 (1.79-1.98) | 2.21 | 6.17 (5.78-6.24) |
| A cheaper ledger and prefetching, with the old naps | 3 | 1.15 | 2.05 (1.84-2.05) | | 5.51 (5.17-5.71) |
| A beat of 240 µs, and the extra poll | 3 | 0.80 | 1.73 (1.68-1.76) | | 5.61 (5.57-6.02) |
| A beat of 140 µs | 3 | 0.66 | 1.42 (1.39-1.60) | | 6.39 (6.31-6.71) |
| **Chosen: 240 µs, the extra poll, hand-offs first** | 6 | 0.71 | 1.49 (1.38-1.63) | 2.46 | 5.68 (5.57-6.02) |
| The same, with a second worker from 0.95 of a core and not 0.8 | 6 | 0.74 | 1.62 (1.50-1.79) | 2.50 | 5.99 (5.74-6.13) |
| That, without hand-offs first | 6 | 0.79 | 1.67 (1.41-1.81) | 2.13 | 5.78 (5.59-6.04) |
| That, with hand-offs first but no extra poll | 6 | 1.12 | 2.27 (2.05-2.50) | 2.74 | 5.75 (5.62-6.02) |

The extra poll is the clear gain, and it spends most of what the beat saves. Hand-offs first is clear only in the median; its gain in the p99 is inside the noise, and it costs ordinary calls 0.35 ms, as their replies no longer catch the hand-off's packet.
It stays because the share comes first. A shorter beat buys about 0.4 ms of p99 for each core.

I expected to reach four cores this way, and did not. A worker that polls until it runs dry takes more and smaller turns, so savings turn into latency and not into cores.

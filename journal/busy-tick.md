# One tick for a busy node

It was first built and measured in commit 832e36d. The last section is about bringing it onto protocol 6.

## The problem

A busy node polled every 240 µs, but slept only if nothing had arrived and no timer was due. Something nearly always had, so it took about two turns for each sleep.
It also sent hand-offs before it ran the other jobs, whose replies then needed packets of their own. And ordinary output waited 2 ms on any path, so a call's p99 was 5 ms.

The budget for `brindlewood` is a share p99 of 2.5 ms and a call p99 of 2 ms. For `federation` it is a share p99 excess of 5 ms and a call p99 of 60. Shares matter most, then cores, then calls.

## Method

One build with thin LTO took its settings from the environment. Each run lasted 11 s, of which 4 were warm-up, with 1.5 million objects and the checker on. The machine was a 32-core EPYC virtual machine that ran nothing else.
**Each row is one run, and like runs differed by up to a tenth in cores.** Packets and medians repeat to about 2%. Times are in ms.

## The main job

| Tick, µs | Ordinary output waits | Cores | 1,000 packets/s | Share p50; p99 | Call p50; p99 |
|---|---|---|---|---|---|
| Before: a poll of 240 | 2 ms | 6.81 | 64 | 0.76; 1.81 | 2.43; 4.99 |
| 500, with hand-offs sent first | 2 ms | 5.78 | 58 | 1.66; 2.69 | 3.13; 6.08 |
| 500, sending once in a turn | 2 ms | 5.24 | 53 | 1.79; 2.75 | 2.50; 5.76 |
| 300 | 2 ms | 6.09 | 57 | 1.28; 2.46 | 2.24; 5.25 |
| 400 | 2 ms | 5.22 | 55 | 1.46; 2.33 | 2.30; 5.44 |
| **400** | **Two ticks** | **5.62** | 82 | 1.44; **2.21** | 1.65; **2.91** |
| 400 | One tick | 6.00 | 105 | 1.44; 2.27 | 1.34; 2.33 |

A share waits for four ticks: Alice's timer, and three readings. The work adds about 0.7 ms at the p99, so 500 µs misses the budget, and 400 is kept. The price is a median share that takes twice as long.

The wait is a plain trade. Two ticks nearly halve a call's p99 for 8% more cores. One tick costs as much again for a fifth of that gain, and still misses 2 ms. So **the call's budget is missed on purpose.**

Worse runs: with a second job beside it, the kept setting took 5.70 cores at p99s of 3.4 and 3.6 ms. One tick beside it took 6.07, at 4.7 and 5.3.

Each step by itself, with three jobs sharing the machine. That spoilt the latencies, and the first three rows ran together, as did the last three.

| Step | Cores | 1,000 packets/s |
|---|---|---|
| Before | 7.20 | 60 |
| The same poll, every 500 µs | 6.69 | 60 |
| Packets and timers that come during a turn wait for the tick | 6.34 | 57 |
| Jobs may run for half a tick before the sockets are read again | 5.98 | 59 |
| Only hand-offs leave ahead of the other jobs | 5.95 | 57 |
| Nothing does | 5.79 | 53 |

The last step holds only while turns end before their ticks and the node is not behind. Otherwise the other jobs might take long, and hand-offs go first as before.

## Long paths

These are of `federation`, with a tick of 400 µs.

| | Cores | 1,000 packets/s; parity | Share excess p99; p99.9 | Call p99 |
|---|---|---|---|---|
| Before | 8.69 | 155; 46 | 2.40; 7.7 | 55.3 |
| The tick, and a tenth of the round trip or 2 ms | 6.89 | 144; 47 | 3.33; 9.6 | 58.9 |
| And a hand-off's parity waits 2 ms, not 1 | 6.63 | 133; 35 | 4.16; 27 | 58.9 |
| And 3 ms, others' 8 ms, in groups of 8 | 6.78 | 121; 24 | 5.18; 31 | 59.4 |
| Before, beside the next row | 8.38 | 155; 45 | 2.56; 4.6 | 55.3 |
| **Kept: a tenth, or two ticks** | **7.06** | 151; 46 | **3.29**; 5.8 | **58.9** |

The aim was half the cores, and this is 0.84. By itself the tenth took calls' packets from 16,000 to 13,000 a second on a crowded machine, and 1% of the cores, which is within the noise.
Hand-offs empty each link every 2 ms anyway. They and the parity are three quarters of the packets.

I expected later parity to pay. Halving it saved under 4%, while each millisecond of delay added one to the share p99, and the p99.9 tripled. So parity is unchanged.

A tick of 700 µs took 0.90 of the cores in one paired run, whose latencies the host's other tenants spoilt. Four such ticks should fit `federation`'s budget.
It would need a tick that follows the node's paths, and would slow its shares within a site, so it was not built.

## What did not pay

**Replies that inherit their call's time to leave by.** A model of one link at the main job's mean rates gave these, in thousands of packets a second for ten nodes. Its fixed waits are 9% above the measured ones.

| Ticks that a call and its reply wait in all | Half each | Inherited |
|---|---|---|
| 1 | | 125 |
| 2 | 114 | 101 |
| 4 | 89 | 78 |

That is about 3% of the cores, for a field in each call and a time in each answer. A call p99 of 2 ms needs the first row, with 40% more packets than are sent now. It was not built.

**Keeping the watchdog's alarm behind the ticks.** It is 2 to 4 ms ahead and the ticks are set two ahead, so it already is. Moving it 50 ms away, and skipping seven calls of `epoll_wait` in eight, gave 5.39 cores against 5.22.
Each alone was within 2% too.

**Fewer instructions for a datagram.** In a profile of the kept design without LTO, the transport's own code is 2.2% of the samples, the runtime's 1.3%, the cipher 1.6% and all clock readings 1.2%. The workers' time in the kernel is 18%.
So a packet's cost is the kernel's, and only sending fewer helps.

## On protocol 6

The design is unchanged. A backlog still gets as long as the rest of its turn, and the protocol's own jobs still start a turn when every thread is blocked.

Its gain by itself was not measured again when it landed. A quarter of `federation` on four cores of a loaded machine took 1.9 to 2.8 cores with either build, as other work came and went: a node that waits for a core merges its output anyway.
A tick of 600 µs, a switch in commit 9b6d3fc4, was lost in the same noise.

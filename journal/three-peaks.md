# Where the time goes at three peaks

The main job has three hard cases on one large machine: a node that returns into a surge (`bad-minute`), nodes on TCP (`no-udp`), and the same return with every reference behind a gate (`revocable-peak`).

## Method

Each run had a 32-core AMD EPYC virtual machine to itself, with a `--release` build and `--trace`. [`plots/peak.py`](plots/peak.py) sums a trace by phase. A share's *excess* is its time beyond the network's delay.
The load is open, so it ends on every node at once. In place of finishing times, the table has the cores of the median node, of the ninth in ten, and of the busiest.

**The limit.** A share's excess could be 0.02 ms. [The roof](the-roof.md) of a calm second is about 0.5 cores, and at most three times that in the surge. A return needs [under 2 s](hand-back-at-a-peak.md).

## Before

This is 0954f76a, with 0.6.0 (b49e504c) in brackets. Each is **one run**, with seeds 72000, 72001 and 72002.

| | `bad-minute` | `no-udp` | `revocable-peak` |
|---|---|---|---|
| The cores waited for their host, s | 0.9 (4.9) | 1.9 (0.6) | 20 (3.5) |
| Bystanders' errors | 0 (0) | **521,995** (488,543), invalid | **430** (0) |
| **Excess: median; p99,** ms | 12; 49 (13; 101) | 13; 7,209 (13; 6,423) | 14; 102 (11; 42) |
| Its worst second's p99 | 291 (471) | 17,302 (15,991) | Over 1% failed (176) |
| Victims recover, s | 2 (15) | | Not seen (not seen) |
| Cores | 13.7 (14.4) | 12.4 (12.4) | 15.6 (14.5) |
| **Calm:** thousand messages a second; median excess | 364; 2.8 | 364; 2.7 | 392; 7.6 |
| Workers' cores: all; on sockets | 9.1; 4.1 | 9.0; 3.8 | 11.4; 4.0 |
| Threads that waited: for a core; for locks | 0.1; 0.0 | 0.1; 0.0 | 0.7; 0.1 |
| Nodes' cores: half; 90%; the busiest | 0.8; 0.8; 0.8 | 0.7; 0.8; 0.8 | 0.9; 1.0; 1.1 |
| **The surge:** thousand messages a second; median excess | 1,010; 13 | 893; 16 | 863; 20 |
| Workers' cores: all; on sockets | 14.4; 5.8 | 13.5; 4.8 | 16.4; 5.6 |
| Threads that waited: for a core; for locks | 0.5; 0.0 | 0.6; 0.1 | 0.6; 0.0 |
| Nodes' cores: half; 90%; the busiest | 1.2; 1.3; 1.8 | 1.1; 1.3; 1.3 | 1.3; 1.5; 1.7 |
| Most messages that waited at one node | 940 | **15,792** | 582 |
| **The return, to the surge's end:** thousand messages a second; median excess | 901; 15 | | 782; 24 |
| Workers' cores: all; on sockets | 15.4; 5.6 | | 18.3; 6.3 |
| Threads that waited: for a core; for locks | 1.1; 0.3 | | 5.0; 0.6 |
| Nodes' cores: half; 90%; the busiest | 1.2; 2.0; 2.4 | | 1.5; 1.9; 2.7 |
| The keeper stood still, most ms in a second | 178 (94) | | 98 (54) |
| Of the 40 slowest shares, those through one node | 34, the keeper | 40, node 0 | 27, the keeper |

The trace does not show time on disk.

**Why the last were last.**

- In `bad-minute` they waited for the keeper, which had two nodes' work, and then stood still while it handed back.
- In `no-udp` they waited for node 0, whose one worker was full while half of the machine was idle.
- In `revocable-peak` they waited for the keeper too. Its hand-back was cut only 20 s after the home's return, which is past the time that excuses an error.

**A calm node is busy with turns, and not with messages.** Three times the messages take 1.6 times the cores. So a further message costs 8 µs, and 6 of the calm 9 cores are a fixed cost of wake-ups and packets.

## After

This is f76a00cb, in turn with 0.6.0, which is in brackets. The host took under 9 s from any run. [`no-udp`](a-cheaper-return.md) has no error any more, and worst seconds of 31 to 38 ms.

| | `bad-minute`, seed 72030 | The same, 72032 | `revocable-peak`, 72031 |
|---|---|---|---|
| Bystanders' errors | 0 (0) | **21** (0) | 0 (0) |
| **Excess: median; p99,** ms | 13; **188** (16; 84) | 11; **127** (14; 54) | 10; 43 (11; 42) |
| Its worst second's p99 | **918** (410) | **459** (279) | 114 (213) |
| The victims' worst second, % that succeeded | 43 (4) | 32 (4) | 82 (2) |
| Victims recover, s | 15 (15) | 11 (15) | Not seen (not seen) |
| Cores | 13.8 (15.5) | 13.2 (14.7) | 14.3 (14.8) |
| Workers' cores: calm; in the surge; in the return | 8.4; 14.8; 18.8 (9.9; 16.6; 17.4) | 8.3; 14.2; 17.7 (9.4; 15.4; 16.5) | 10.6; 15.4; 18.5 (11.0; 15.1; 15.7) |
| In the return, threads that waited: for a core; for locks | 3.6; 0.5 (1.4; 0.5) | 2.4; 0.5 (1.3; 0.4) | 1.9; 0.1 (0.9; 0.2) |
| The same, nodes' cores: half; 90%; the busiest | 1.5; 2.0; 2.4 | 1.4; 2.1; 2.1 | 1.4; 1.9; 2.0 |
| Of the 40 slowest shares, those through one node | 30, node 0 | 28, node 0 | At least 11, nodes 1 and 2 |

**`bad-minute` takes a tenth fewer cores, and its victims fail less, but its bystanders' p99 is over twice 0.6.0's.** The hand-back now ends while the surge lasts, so its wave of opens meets the surge, [as an earlier try's did](hand-back-at-a-peak.md).
The slowest shares then pass node 0, the busiest, and no longer the keeper. The 21 errors were one-way messages on a path to a host that was not keeping up. Which change adds most is not known: a node that gives up workers when threads wait for cores may add to it.

**What stands in the way** is that wave. Its pacing still lets the return take 3 to 4 cores more than the surge, when the busiest node has none to spare.

## Calm loads and small cases, after

c81757e2 and 0.6.0 took turns, with seeds 72010 to 72012. `federation` and `revocable` ran for 25 s with certificates of 5 s. **The machine's host took much from four of the six runs, and from all three of the new build's,** so little can be concluded. None was dropped.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| The cores waited for their host, s | 1; **459**; 2 | **547; 127; 1,282** |
| `call`, thousands a second | 954; 944; 944 | 948; 511; 947 |
| `oneway` | 1,411; 1,301; 1,051 | 1,528; 913; 1,550 |
| `share` | 154; 115; 108 | 142; 74; 137 |
| `mint` | 27; 13; 24 | 23; 11; 12 |
| `save` | 62; 32; 50 | 46; 26; 32 |
| `federation`: errors | 0; 0; 0 | 0; 0; 247,053, invalid |
| Its p99 excess, ms | 5.5; 40; 6.0 | 5.6; 29; over 1% failed |
| Its cores | 9.5; 9.8; 10.0 | 8.2; 9.7; 10.4 |
| `revocable`: errors | 0; 0; 0 | 195,489; 0; 321,235 |
| Its p99 excess, ms | 18; 18; 17 | 2,785; 30; 2,589 |
| Its cores | 12.2; 12.5; 12.7 | 15.4; 15.0; 16.6 |

- `federation` took 0.86 of the cores at the same p99 in the first pair, where the goal is 0.75.
- `revocable` was then run once with each build on another machine, whose host took 150 to 180 s from both (seed 72020). It took 15.3 cores against 0.6.0's 16.4, with a p99 of 32 ms in both. So the gap above is probably the host's. Its goal of 10 cores is not met: [the gates' entry](gates-and-tickets.md) says what stands in the way.
- `mint` and `save` were slower in all three pairs. Each write on a node with no keepers now syncs its witness, which may be why.
- `call` is as it was and `oneway` is up to a tenth faster, so neither is twice Erlang's, which was not run again. [Their profile is flat](cheaper-messages.md).

In a `dist` build a call takes 11,730 instructions, from 11,928. A one-way message takes 7,657, from 7,843, and a share 75,113, from 75,424.

This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# Protocol 4 beside `c7a24b3`, on one machine

[performance.md](../docs/performance.md) has the commands and the medians. These are all the runs behind it.

## Method

An idle 32-core EPYC virtual machine ran `c7a24b3` and `e050412` in turn, on seeds 7101 and 7102, both in the release profile. Two later changes to the transport, `707d5a9` and `43f06d5`, are not in the figures.

Three seeds were planned. The builds and runs took longer than I had allowed, so a time limit cut the third seed, `first-meetings`, and the new build's second run of the light workloads. No run was discarded.
Two runs give a poor range: `c7a24b3`'s two of `cores --size 4` differ by a factor of 1.8.

## Workloads

Times are in ms. No run had a violation, and all but `rush-hour` were valid, with no bystander error.

| Workload | Build | Seed | Share excess p99 | Call p99 | Cores | MiB | Packets a second |
|---|---|---|---|---|---|---|---|
| `brindlewood` | `c7a24b3` | 7101 | 1.455 | 4.799 | 6.65 | 2,697 | |
| | | 7102 | 1.439 | 4.799 | 6.41 | 2,710 | |
| | `e050412` | 7101 | 2.207 | 2.943 | 5.34 | 2,309 | |
| | | 7102 | 2.271 | 3.007 | 5.72 | 2,285 | |
| With membranes, for 15 s | `e050412` | 7101 | 2.175 | 2.911 | 5.30 | | 82,734 |
| `federation` | `c7a24b3` | 7101 | 2.431 | 55.3 | 8.69 | 2,843 | |
| | | 7102 | 2.335 | 55.3 | 8.59 | 2,857 | |
| | `e050412` | 7101 | 3.263 | 58.9 | 7.17 | 2,384 | |
| | | 7102 | 3.039 | 58.9 | 6.77 | 2,372 | |
| `quiet-links` | `c7a24b3` | 7101 | 52.7 | 51.2 | 1.72 | | 8,779 |
| | | 7102 | 43.0 | 51.2 | 1.79 | | 8,694 |
| | `e050412` | 7101 | 2.591 | 56.8 | 0.73 | | 3,918 |
| `lossy` | `c7a24b3` | 7101 | 1.615 | 41.5 | 1.86 | | 19,657 |
| | | 7102 | 1.759 | 41.5 | 1.94 | | 19,602 |
| | `e050412` | 7101 | 1.727 | 91.1 | 1.30 | | 10,576 |
| `full-node` | `e050412` | 7101 | 22.3 | 565 | 0.63 | | 3,009 |
| `rush-hour`: 265,719 bystander errors | `c7a24b3` | 7101 | Infinite | 25,952 | 7.79 | 2,723 | |
| The same: 2,668,179 | `e050412` | 7101 | Infinite | Infinite | 6.58 | 3,118 | |

Part of the fall in the cores of `quiet-links` is [the generator's](generator-sleeps.md). The roof of `brindlewood` was 0.760 cores beside `c7a24b3`, and 0.775 beside `e050412`.

## Small cases

| A second | `c7a24b3` | `e050412` |
|---|---|---|
| `call` | 798,610; 832,268 | 1,325,388; 1,322,630 |
| `call --in-flight 64` | 510,547; 602,138 | 810,192; 910,768 |
| `call --in-flight 1 --caller tokio` | 14,011; 15,318 | 13,803; 16,967 |
| `oneway` | 1,187,530; 1,262,640 | 1,475,951; 1,643,195 |
| `share` | 113,090; 124,735 | 170,197; 164,247 |
| `share --in-flight 64` | 92,391; 78,866 | 123,374; 104,321 |
| `create` | 183,085; 242,587 | 395,383; 362,042 |
| `local` | 1,202,218; 1,115,111 | 1,614,086; 1,313,603 |
| `cores --size 1` | 737,304; 462,486 | 1,040,493; 943,745 |
| `cores --size 4` | 662,740; 371,976 | 903,870; 1,073,623 |
| `tenant --size 4` | 728,055; 559,077 | 981,678; 1,021,657 |
| `save` | 97,671; 86,399 | 183,440; 151,017 |
| `mint` | 25,040; 24,889 | 51,538; 47,871 |
| `open` | 65,458; 58,071 | 73,335; 78,769 |

## What got worse

- A share's p99 rose by 0.8 ms in both main jobs, and `federation`'s call p99 by 3.6. [The tick](busy-tick.md) chose that.
- `lossy`'s call p99 rose from 41 to 91, and that of `quiet-links` from 51 to 57. [Fewer copies](quiet-links.md) chose that.
- **`rush-hour` had ten times the errors, which nobody chose.** It is one run of each, of a workload that overloads both, and only the totals were kept. [Part of the cause](#why-rush-hour-breaks-references) is the bound on waits.
  A node that is behind is now [sent less](full-nodes.md), which is meant for dear packets and may refuse calls that used to wait. That is a guess.

## The figures that these replace

They are medians and ranges of three runs on a like machine, alternating between `dfb142e` and release 0.1.0. Runs had `cert_ttl_s = 5` and 20 to 30 s of load, except `storm`, which was whole. The column "grano" is `dfb142e`.

| Workload | Figure | grano | 0.1.0 | Goal |
|---|---|---|---|---|
| `federation` | Excess p99 | **2.4** (2.3-2.6) | 184 (182-186) | 5 |
| | Excess p99.9 | 6.8 (4.5-7.6) | 332 (328-332) | 60 |
| | Call p99; the longest round trip is 50 | 55 | 195 (195-199) | 60 |
| | Cores | 8.5 (8.4-9.0) | 8.4 (7.9-8.7) | |
| | Cores with `loss_percent = 0` and `path_mtu = 1500` | 7.9 (7.8-8.0) | | Loss costs 25% at most |
| `lossy` | Excess p99 | 1.7 (1.6-1.8) | 1.7 (1.5-1.7) | 2 |
| | Excess p99.9 | 2.9 (2.7-3.7) | 41 (18-41) | |
| | Call p99; the round trip is 40 | 41 | 143 (143-147) | 95 |
| | Cores | 1.7 (1.6-1.8) | 1.2 (1.1-1.3) | |
| `write-then-share` | Excess p99 | 1.8 (1.6-1.9) | 1.9 (1.6-1.9) | 5 |
| `first-meetings` | Excess p99 on a new link | 44.5 (44.0-45.6) | 126 (125-126) | 45 |
| | The same with 1% loss | 44.5 (44.5-46.1) | 377 | 50 |
| | Cores | 4.6 (4.5-4.8) | 3.2 (3.0-3.2) | |
| `storm` with 1% loss | Bystanders' excess p99 | 28 (20-28) | 125 (121-126) | 10, **missed** |
| `micro bulk` | MB/s at 40 ms and 1% loss | 80 (79-81) | 19 (18-19), with BBR | 50 |

Quiet links take about 40% more CPU than over TCP, since each message is sent twice until its path has proved clean. `lossy`, `write-then-share` and `bulk` ran at the same time, and so did both forms of `first-meetings`.

`storm` seems to miss because nodes pause. In one further run, on a shared machine, about half of the seconds had a p99 of 2 ms, and a dozen had 30 to 240. The slowest shares came in clumps, and the two worst clumps had each waited for one node,
which stood still for up to 0.3 s while others were failing or returning. What it was doing then has not been profiled.

This is `brindlewood`. A build by `packaging/build-with-profile.sh` took 14% fewer cores.

| | Share p99 | Call p50 / p99 | Cores | Packets a second | MiB |
|---|---|---|---|---|---|
| grano | **1.39** (1.38-1.44) | 2.4 / 4.8 | **6.3** (6.2-6.7) | 64,000 | 2,700 |
| With `desk_membranes = true` | 1.49 (1.36-1.73) | 2.4 / 4.8 | 6.6 (6.1-6.8) | 64,000 | 2,820 |
| 0.1.0 | 1.46 (1.44-1.63) | 2.3 / 4.7 | 5.8 (5.6-5.9) | 84,000 | 2,680 |

The small cases were one or two runs on shared machines.

| Case | grano | 0.1.0 |
|---|---|---|
| `call --in-flight 1`, median | 19 µs, or 65 µs with `--caller tokio` | 86 µs |
| `call`, a second | 0.7 to 1.0 M | 1.6 to 1.7 M |
| `oneway`, a second | 1.2 to 1.6 M | 2.7 to 3.2 M |
| `share`, a second | 100,000 | 194,000 |
| `cores --size 4`, calls a second | 0.54 M | 2.7 M |
| `hold`: an export and its import | 188 bytes | 156 |
| `sessions`: the larger end | 437 bytes | 274 |

## Why rush-hour breaks references

Three more runs of seed 7101, with the code of `43f06d5`, on another 32-core machine. The last two ran side by side, without link-time optimisation.

| Build | Bystander errors | Their broken references | Slowest free, s |
|---|---|---|---|
| As it is | 3,781,034 | 1,402,000 | 47.3 |
| As it is | 4,319,858 | 1,265,885 | 51.5 |
| `Config::longest_wait` ten times as long | 2,730,464 | 9,212 | 53.2 |

The busiest node's one core falls tens of seconds behind. `c7a24b3` let messages wait, for a call p99 of 26 s. Now a one-way message that has waited past [the bound](slow-paths.md) breaks its session.
The bound stays, since without it objects were freed after 109 s in other workloads. A cure must refuse new messages before accepted ones grow that old, or let the node use more cores.
The errors that remain with the long bound are not explained. The first ones in the first run were `Overloaded`, from a host that was not keeping up. A queue for each busy object (`5d648a6`) changed when a host says so, and is the first suspect.

The first run also reported promise 4 broken once: a good certificate was refused with "a node does not link to itself". By reading, that is the probe's fault. It picks a host on another node, but a keeper had taken
that tenant over, and the keeper was the probe's own node. `probe::redeem` presents a certificate only over a link. The probe is unchanged.

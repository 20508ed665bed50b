# Where the time goes

## The question

On the brief's 1,000 small machines, with its whole load, what does a share wait for, and which machines set its p99? What gives first at twice the load, and when machines die?

One machine cannot say. There a node has a dozen busy links and a fast kernel, and here it has hundreds of quiet links and one core for everything. No build since `c7a24b3`, which failed, has run on more than 500.

**1,000 machines were refused again, so these runs had 500,** the most that could be had. They carried the whole load, so each had twice its part.

## Method

The build is 17d12099's `dist`, with default settings. The workload is `federation` with `nodes = 500`: 2,000 tenants, 6 million objects, and 300,000 messages and 20,000 shares a second, in three regions with 1% loss.
The twelve busiest nodes had four cores, and the rest one. They were virtual machines, whose packets crossed a tunnel on the same cores, at a 1,500-byte MTU. A fixed loop took 22 ms on the fastest and 60 on the slowest.

Each column is one run. A script on each machine read the node's phase from its records four times a second. It read `/proc/stat`, `/proc/diskstats` and each thread's `schedstat` at about the 10th and the 36th second of load.
*Excess* is a share's time beyond the delay that the network adds. Clocks agreed within 9 ms, but only within 166 ms in the run with faults.

## The table

| | The load, 40 s, seed 52061 | Twice the rates, 40 s, seed 52063 | With faults, 80 s, seed 52062 |
|---|---|---|---|
| **A share: median; p99** | 51; 328 ms | 46; 311 ms | 35; 463 ms |
| **Its excess: median; 90%; p99** | 5.1; 49; **287 ms** | 2.8; 33; **274 ms** | 3.9; 37; **430 ms** |
| The limit of that excess: median; p99 | 4.4; 66 ms | Not measured | |
| The p99 to Bob; from there to his reply | 139; 182 ms | 119; 176 ms | 141; 215 ms |
| On a new link: median; p99 | 35; 336 ms | 29; 311 ms | 29; 217 ms |
| Each machine's own p99 as Bob: half; 90%; the worst | 172; 344; 2,195 ms | 154; 336; 2,097 ms | 184; 508 ms; errors |
| A call: median; p99 | 45; 512 ms | 54; 565 ms | 39; 598 ms |
| Bystanders' errors; broken references | 0; 0 | 0; 0 | **32,403; 45,563** |
| The checker's violations | 0 | 0 | **4 of early freeing** |
| Cores: grano's processes; the machines | 69; 195 | 90; 252 | 73; not measured |
| grano's packets a second | 507,000 | 792,000 | 530,000 |
| **Phases: half of the machines; 90%; the last** | | | |
| Setting up, from launch | 9.0; 10.6; 12.0 s | 6.3; 8.1; 9.3 s | 5.0; 5.8; 7.1 s |
| Letting go and trying every ticket, from the load's end | 23.2; 30.6; 32.7 s | 24.1; 30.8; 32.9 s | 24.4; 31.2; 34.0 s |
| The last object is freed, from the load's end | 38.9; 39.1; 39.4 s | 39.4; 39.6; 39.8 s | 44.1; 44.3; 44.6 s |
| **A one-core machine's time: the least loaded 90%; the other 10%** | | | |
| Computing, in grano and the generator | 9%; 9% | 12%; 11% | Not measured |
| Sending and receiving: grano's system calls | 4%; 4% | 5%; 5% | |
| Sending and receiving: outside the process | **25%**; 23% | **32%**; 26% | |
| Waiting for the disk | 0.1%; 0.1% | 0.1%; 0.1% | |
| Waiting for the host to run the machine | 12%; **46%** | 6%; **41%** | |
| Idle, waiting for the next packet or arrival | 51%; 19% | 45%; 17% | |
| Of all that time, grano's worker was ready but had no core | 16%; 41% | 22%; 44% | |

**The limit** is measured. The same machines ran three hops over bare UDP, at 600 messages a second each, evenly spread, with no delay, loss, acknowledgement or cipher. That is the median machine's figure, and nine in ten had a p99 under 109 ms.
It kept the median machine 39% busy, where grano kept it 35% busy. On perfect machines the excess would be 0.02 ms.

So the median share is at the limit. The median machine's p99 is 2.6 times the limit, and the whole fleet's is 4.3 times. The probe's p99 for the whole fleet was not recorded, and would be higher than 66 ms.
The load is open, so it ends on every machine at once. The later phases have tails of 3 s or less, and mostly wait for probes that let a certificate's 30 s run out. "Outside the process" is the machine's busy time less grano's, which is nearly all the tunnel and the kernel.

## Why the last were last

- **With no fault, they were slower machines.** Each node notes its slowest share of each second. Of the 2,444 of those that were above the p99, 63% went through one of six machines, whose hosts took 56 to 74% of their time. grano used a tenth of a core there.
  A machine's p99 goes with the time that its host takes (a correlation of 0.57 with its logarithm), and not with its packets (-0.06). New links made only 6% of the shares above the p99.
- **At twice the rates, more work mattered too.** The two busiest nodes, with 11,000 packets a second each, were in about a third of the slowest. The hosts took less during that run, which is why it looks no worse. Twice the load found no limit.
- **With faults, it was a bystander that drowned.** Ten nodes were killed from 14 to 24 s, and a region was paused from 36 to 50 s. The first errors came at 46 s, from node 1: it had restarted at 24 s, and still did not have its tenants back ([4.75](bugs/4.75-hand-back-put-off-under-load.md)). The pause broke 5.1 million references.
  When the region woke, node 21, which has one core and keeps a paused node's ledger, fell over 12 s behind and lost its links. It was in 44% of the slowest shares, and node 3, another such keeper, in a further 26%.
  The victims' success *fell* after the fault, from 99.5% at 50 s to 77% at 64 s, and was 96% at the end. The checker's four violations were at node 21 too, and are [12.181](bugs/12.181-freed-while-counted-as-held.md).

## What follows

| Finding | Remedy |
|---|---|
| A packet costs about 200 µs outside the process, for both ends together, which is twice all that grano does for it. | Send fewer. Parity, upkeep, acknowledgements, repairs and handshakes are 30% of them. Fewer instructions gain little on such machines. |
| Six slow machines of 500 set the p99. | Move tenants off a node whose messages wait. No copy of an object exists elsewhere, so its work cannot be repeated there. |
| After a long fault, repairs drown the keepers. | Bound what a node takes in, and serve its leases first. |

## After credit, link owners and quicker takeovers

The question: with those three changes, does a keeper still drown when a paused region wakes, and does 12.181 return? That took hundreds of dials at a one-core machine, which one large machine did not show. Both builds run on one set of machines.

These were 500 other machines, whose hosts took less, and both builds are `--release`. "Before" is 17d12099, and "after" 6a0074f3. Each column is **one run**, in the order after, before, after, before, with seeds 52071 and 52072. Bare UDP had a median of 2.8 ms and a p99 of 47 on the median machine, and under 115 on nine in ten.

| | No fault, before | After | With faults, before | After |
|---|---|---|---|---|
| Excess: median; p99 | 0.9; 438 ms | 1.1; **233 ms** | 1.0; 119 ms | 1.1; **373 ms** |
| Each machine's own p99: half; 90%; the worst | 79; 623; 14,680 ms | 83; 340; 2,851 ms | 46; 158 ms; errors | 99; 459; 4,096 ms |
| Bystanders' errors; broken references | 799; 294 | **0; 0** | 7,464; 11,289 | **19; 0** |
| The checker's violations | 0 | 0 | 0 | **1 of early freeing** |
| Tickets answer after the kills | | | 4.9 s | 2.7 s |
| Victims recover: from the kills; from the pause | | | 30 s; not seen | 23 s; not seen |
| Cores in grano's processes | 64 | 64 | 69 | 69 |
| Packets a second | 532,000 | 544,000 | 545,000 | 557,000 |
| Setting up: half; 90%; the last | 4.6; 5.3; 7.0 s | 5.3; 6.5; 11.4 s | 8.8; 10.0; 11.1 s | 5.5; 9.5; 22.3 s |
| Letting go and trying every ticket | 23.1; 30.5; 41.6 s | 23.1; 30.4; 32.6 s | 23.6; 30.8; 34.3 s | 23.6; 30.7; 32.4 s |
| The least loaded 90%: computing; system calls; outside the process | 8; 4; 25% | 8; 4; 26% | | |
| The same: disk; the host; idle | 0.1; 0.6; 63% | 0.1; 0.5; 62% | | |

- **No bystander drowned with the new build, and some did in both runs of the old.** In the calm one, node 29 fell 14 s behind and lost its ledger. Two pairs are few, and which machines are slow changes by the minute.
- **The p99 is not shown to be better.** It was half in one pair and three times as much in the other. Five machines were in 87 to 90% of the slowest shares of the new build's runs. In the calm one, their hosts took 37 to 60% from the four with one core. The time taken was not recorded in runs with faults.
- **Packets rose by 2%, and the aim was a quarter fewer.** Those for one-way messages rose by a quarter in both pairs, and acknowledgements by an eighth. That is not traced.
- **12.181 returned,** once, and [its entry](bugs/12.181-freed-while-counted-as-held.md) has the new clue.
- The errors that were sampled came from node 1, which again lacked its tenants 22 s after its restart, and from node 29, which stopped serving its ledger at about 79 s.

**What stands in the way** is a few machines that get half a core, and 1,200 packets a second that cost a quarter of one. Nothing moves a tenant off such a machine yet.

## After the stride, and moves without lulls

The question: does a restarted home now get its tenants back on small machines, and what do the victims of a kill and of a paused region wait for? On one large machine a node has a dozen links to restore, and here it has hundreds, with one core.

This is **one run** with the same faults, of 0645e641's `--release` build, on 500 other machines, with seed 55902. Each machine read its counters every 4 s, from the load's 8th second on. Clocks agreed within 72 ms. Bare UDP was not run.

| | With faults, 80 s |
|---|---|
| Bystanders' errors; broken references; violations | **0; 0; 0** |
| Excess: median; 90%; p99 | 4.8; 49; **688 ms** |
| Each machine's own p99: half; 90%; the worst | 262; 901; 3,703 ms |
| Tickets answer after each fault | 2.8 s |
| Victims recover: from the kills; from the pause | 10; 19 s |
| Cores in grano's processes; packets a second | 81; 484,000 |
| Setting up: half; 90%; the last | 8.0; 9.8; 11.4 s |
| Letting go and trying every ticket | 22.8; 30.6; 32.7 s |
| The least loaded 90%: computing; system calls; outside the process | 11; 4; 25% |
| The same: disk; the host; idle | 0.1; 10; 50% |

- **It is the first run with these faults that passes.**
- **One machine was in 81% of the slowest shares.** Node 13 is the second busiest of those with one core, and its host took 56% of that core.
- **Victims fail twice.** After the kills at 14 s their errors had ended by 18 s, and those of the paused region by 44 s, long before their homes were back. Then up to 8% failed again, from 26 to 33 s and from 53 to 67 s. That is when the ledgers go home, which breaks each reference to an object that a keeper had in memory.

## The release beside 0.5.0

The question: on one set of small machines, is the release's calm p99 half of 0.5.0's, and do its changes to credit and to hand-backs still give no error under those faults? Machines differ more from set to set than builds do, so the two must take turns.

These are 500 other machines again. The release is 944726eb as `--release`, and 0.5.0 was built alike, with no LTO. Each column is **one run**, in this order. Clocks agreed within 10 ms, and within 102 ms with faults.

| | 0.6.0, seed 55903 | 0.5.0, 55903 | 0.5.0, 55904 | 0.6.0, 55904 | 0.6.0 with faults, 55905 |
|---|---|---|---|---|---|
| Bystanders' errors; broken references; violations | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| **Excess: median; 90%; p99,** ms | 5.0; 45; **422** | 3.7; 30; **324** | 3.6; 31; **186** | 2.9; 26; **154** | 3.6; 30; **178** |
| Each machine's own p99: half; 90%; the worst | 213; 541; 3,899 | 137; 401; 2,916 | 112; 236; 983 | 82; 193; 2,556 | 111; 219; 1,802 |
| Cores in grano's processes; that the hosts took | 74; 74 | 74; 65 | 74; 64 | 75; 50 | 79; not summed |
| Thousand packets a second | 484 | 505 | 508 | 500 | 500 |
| Setting up: half; 90%; the last, s | 6.8; 8.3; 9.5 | 6.3; 7.1; 8.1 | 6.3; 7.8; 9.3 | 6.3; 6.8; 7.5 | 6.0; 6.8; 7.6 |
| Letting go and trying every ticket, s | 23; 31; 33 | 23; 31; 33 | 24; 31; 33 | 24; 31; 33 | 24; 31; 32 |
| The least loaded 90%: computing; system calls; outside the process, % | 10; 4; 24 | 10; 4; 25 | 10; 4; 25 | 10; 4; 24 | 11; 4; 25 |
| The same: disk; the host; idle, % | 0.1; 9; 53 | 0.1; 7; 54 | 0.1; 8; 53 | 0.1; 6; 56 | 0.1; 7; 53 |
| The other 10%: the host; idle, % | 45; 19 | 47; 19 | 45; 20 | 39; 22 | 32; 24 |
| The slowest shares that went through one of three machines | 64% | 67% | 32% | 48% | 40% |

**The limit** was not measured on this set. On the two earlier ones, bare UDP had a median of 2.8 to 4.4 ms, and a p99 of 47 to 66 on the median machine.

- **The calm p99 is not half of 0.5.0's, and is not shown to differ.** It fell from run to run, whichever the build, and so did the time that the hosts took.
- **The last were slower machines.** In each calm run the one in most of the slowest shares had lost 55 to 73% of its core, of which grano used about a tenth. [A rebalance](placement.md) is meant for those, and has not been tried here.
- **With faults, nobody else had an error again.** Tickets answered within 2.8 s. Victims recovered 10 s after the kills and 15 s after the pause, where the goal is 10. What is left is [the hand-back](hand-back-at-a-peak.md).

## 0.7.0 beside 0.6.0

The question: a move now waits for more, and shuts in three rounds, and a busy node's turns have changed. With hundreds of quiet links to each one-core machine, do faults still cost bystanders nothing, do victims recover sooner, and is the calm p99 no worse? One large machine has a dozen busy links, and cannot say.

1,000 machines were refused again, so these are 500, with the whole load. The new build is a4a60d81, which lacks a few last fixes. Both are `--release`. Each column is **one run**, in the order of 0.6.0's two and then 0.7.0's, with seeds 72961 and 72962.

**Three of the four runs are invalid.** In each, some nodes did not answer others for a whole lease, and some setups ended late. The machines' own tunnels reported missing links at five to eight of them, before and between the runs. So the calm question is not answered.

| | 0.6.0, calm | 0.7.0, calm | 0.6.0, faults | 0.7.0, faults |
|---|---|---|---|---|
| Valid | No | No | No | **Yes** |
| Bystanders' errors; broken references | 4,614; 0 | 3,535; 0 | 53,926; 10,800 | 0; 0 |
| Violations | 0 | 0 | **2 of P2, and 1,626 of P4** | 0 |
| Excess: median; p99, ms | 3.0; 73 | 2.6; 53 | 3.0; 108 | 2.9; 80 |
| Victims recover: from the kills; from the pause, s | | | 18; 24 | 5; 17 |
| Cores in grano's processes; that the hosts took | 74; 18 | 73; 12 | 77; 17 | 78; 14 |
| Thousand packets a second | 524 | 527 | 532 | 543 |
| Setting up: half; 90%; the last, s | 8; 10; 118 | 7; 74; 165 | 32; 56; 215 | 5; 31; 44 |
| Letting go and trying every ticket, s | 24; 31; 32 | 24; 31; 50 | 24; 31; 86 | 24; 31; 32 |
| The least loaded 90%: computing; system calls; outside the process, % | 10; 4; 24 | 10; 4; 24 | 10; 4; 26 | 10; 4; 26 |
| The same: disk; the host; idle, % | 0.1; 2; 60 | 0.1; 1; 62 | 0.1; 2; 58 | 0.1; 2; 58 |
| The other 10%: the host; idle, % | 9; 35 | 11; 33 | 11; 33 | 13; 32 |

**The limit,** by bare UDP on the same machines with no delay or loss, was 3.0 ms at the median and 13 at p99 on the median machine, and under 47 on nine in ten.

- **The last were one busy, slow machine.** All 40 of the valid run's slowest shares went through node 17, which has one core, was 66% busy, and lost 17% to its host. A rebalance was not tried: the benchmark's nodes form no fleet.
- **Cores and packets are as they were.** These nodes are too quiet for a tick or a second worker to matter.
- The P4 violations that were noted are late frees, as in [10.2](../README.md#hangs-and-outages). **The two of P2 are not traced,** so it is not known that 0.7.0 lacks their cause.

# A loaded node takes longer steps

## The problem

`bad-minute` [had become worse](credit-and-owners-beside-0.5.0.md#bad-minute-by-itself), and its runs seemed not to end. Its first errors named tenant 0, so we expected one tenant or one link that was bound to one worker. **That was wrong.** The machine was full of workers.

Unless it says otherwise, each figure is from **one run** of a `--release` build, on a 32-core virtual machine that ran nothing else. A *short* run has the full population and rates, with 30,000 tickets, certificates of 3 s, no fault, and the surge from 4 s to 16 s.
The trials' scripts and switches are in the commits that are named.

**A node did hang.** A full run of cbb0bd26 on 24 shared cores (seed 53200) took 183 s: 22 s to set up, and then all of the 155 s that the supervisor allows. It waited for node 4, the dead node's keeper, which had stopped for good 7 to 10 s after the load.
That is [10.321](bugs/10.321-keeper-hangs.md), and is not traced. With the stride, two full runs ended by themselves, in 117 and 118 s.

## Where the time goes

The surge of a short run: 900,000 messages and 40,000 shares a second, on 12 nodes.

| | Before (b614af84, seed 53202) | After (1a795914 with a half-life of 20 ms, seed 53203) |
|---|---|---|
| A share's excess: median; p99, in the surge's seconds | 35 to 190 ms; 1.1 s to over 1% failed | 14 to 15; 29 to 73 ms |
| Bystander errors | 564,387 | 0 |
| Thousand starts a second, of 1,010 | 820 to 869 | 1,010 |
| Workers at work; their cores | 67; 23 | 25; 15.2 |
| A node's cores: the median; 90%; the busiest | 1.9; 2.2; 2.3 | 1.1; 1.3; 1.9 |
| Threads that are ready and have no core | **20 to 47** | 0.7 |
| Threads that wait for a lock: a link's; a worker's | 1.3 to 6.7; 2 to 7.1 | 0.1; 0 |
| Helpers' cores | 0.9 | 0 |
| Thousand sends a second, over the whole run | 95 | 66 |
| The slowest shares waited for | Node 0, whose seven workers got a quarter of a core each. It had 22,000 messages waiting, and 43,000 to send. | The way from Bob to his reply or to Bob, for 130 to 155 ms. Probably two losses on a path of 50 ms. |

**The limit** of the excess is about 0.02 ms on perfect machines. For cores, a call costs about 1 µs and a share about 7 in the small cases, with warm caches and full packets. That would be 1.2 cores, so this is still twelve times the limit.

No step stands out. This is one worker for each node, at two fifths of the load on five nodes (cbb0bd26, seed 53201, beside builds), where a message took 17 µs in all:

| Part of the workers' time | |
|---|---|
| Issuing arrivals | 24%, of which the product's sends are about 18 and the generator 6 |
| Other tasks of the generator: first replies, repairs and tickets | 8% |
| Starting and running methods | 19%, of which the methods are 6 |
| Reading packets and their batches | 20% |
| Sealing and sending | 15%, of which the kernel is 10 |
| Checking signatures | 2.4% |
| Inside those: queueing at the sender, and sorting a backlog, once it is behind | About 10%, and 6% |

With three or four workers for each node the same load took 27 µs a message. So a surge brought in workers, each of which woke 2,500 times a second and sent a packet for each hand-off. They outnumbered the cores, lost them while holding locks, looked full, and brought in more.

## Options

Each by itself, on seed 53202 (b614af84). The cores are the workers', in the surge.

| Change | Errors | Worst second's p99, ms | Cores | Ready with no core |
|---|---|---|---|---|
| None | 564,387 | Over 1% failed | 23 | 44 |
| Eight arenas and larger caches in the allocator | 756,593 | Over 1% failed | 22 | 50 |
| Credit for 20 ms, and a mailbox that is sorted after 20 ms | 234,369 | 6,160 | 22 | 33 |
| No helpers, and stand-ins after 10 ms | 22,529 | 3,670 | 22 | 28 |
| A link sends hand-offs once in 3 ms | 10,575 | 1,081 | 22 | 19 |
| A worker is full at 96% for 100 ms | 2,069 | 2,818 | 21 | 14 |
| A tick of 1.5 ms, and stand-ins after 5 ms | 0 | 109 | 21 | 13 |
| All but the allocator | 0 | 135 | 17.5 | 0.6 |

But a fixed tick and gap take a calm share's median excess from 3 ms to 8. So they follow the load: that is the [stride](../docs/transport.md#when-output-leaves). More stride means less load, so it settles by itself.

| With a stride | Seed | Errors | p99 in the surge's first second; in the others, ms | Cores |
|---|---|---|---|---|
| A tick of 1.6 ms and a gap of 4 ms (e6fb0ce4) | 53202 | 0 | 44; 24 to 41 | 18.1 |
| And full at 96%, with a half-life of 30 ms | 53202 | 0 | 102; 23 to 75 | 16.1 |
| And credit and sorting at 15 ms | 53202 | 0 | 93; 21 to 83 | 15.9 |
| And a tick of 2.4 ms and a gap of 6, from 0.95 cores | 53202 | 0 | 61; 30 to 50 | 14.8 |
| 2.4 and 6 ms. Full at 96% only at a stride, with a half-life of 10 ms (1a795914) | 53203 | 0 | 86; 39 to 60 | 16.7 |
| **The same with 20 ms** | 53203 | 0 | 73; 29 to 51 | 15.2 |
| And credit and sorting at 15 ms | 53203 | 0 | 72; 29 to 87 | 15.2 |

Credit and sorting stay at 5 ms, since more showed no gain here. A heavy link's rest was later cut to the time in which it gathers 24 KiB. That is by reasoning, and **its gain is not measured**.

## Full runs

Neither has the later changes to the hand-back, and both fail.

| `bad-minute` | e6fb0ce4, seed 53203 | ec4db024, seed 53208 |
|---|---|---|
| Valid; violations | Yes; 0 | Yes; 0 |
| The cores waited for their host, s | 15 | 19 |
| Bystander errors; broken references | 7,082; 18,139 | 92,177; 18,400 |
| The first that is listed | At 52 s, a share to a peer of the restarted node | At 41.7 s, a call to the keeper |
| p99 in the surge's first two seconds, ms | 332; 141 | 184; 86 |
| From there through the kill, to the restart | 21 to 85 | 31 to 81 |
| From the restart to the surge's end | 40 to 664 | 63 to 2,753 |
| From 52 s, when the ledger went home | Over 1% failed, for 5 s | The same, to the end |
| Cores: before the restart; after it | 15 to 18; 17 to 19 | 15 to 17; 18 to 19 |

At 41 s of the second, the keeper stood still for 280 ms and had all its links back at its first worker, with 4,400 tasks.

## In turn, at a smaller size

85ac9feb and cbb0bd26 ran in turn on ten cores, beside builds: five nodes, a million objects, 30% of the rates and a surge of 10 s, with seeds 53223 to 53225. No run had an error. The later build has other work too, on the cost of calls and packets.

| In the surge | Before | After |
|---|---|---|
| Worst second's share p99 excess, ms | 59; 42; 32 | 17; 36; 12 |
| Workers' cores | 6.3; 5.6; 5.0 | 4.3; 4.4; 3.8 |
| Ready with no core | 6.7; 3.0; 0.9 | 0.1; 0.2; 0 |

## What it costs

- A loaded node's median share takes about 15 ms more than its travel.
- A calm `federation` (seed 53205, e6fb0ce4) had a p99 excess of 4.2 ms on 9.2 cores, against 3.8 ms on 10.2 without a stride or the later recruiting. Its nodes hardly took one.
- Calm `bad-minute` and `revocable` have nodes of about one core, which take part of one. The first had a p99 of 7 to 11 ms in its calm seconds, against 4 to 18 before. The second had 36 ms on 15.8 cores (ec4db024, seed 53209), and was not run without.
- **An overloaded node's shares are slower.** In the second surge of `hot-server`, on ten nodes of one core each (seed 53226), the hot node started 288,000 to 326,000 messages a second with 85ac9feb, against 171,000 to 274,000 with cbb0bd26. But the share p99 after the first second was 33 to 90 ms, against 23 to 34.
  Both were back to normal in the second after the surge, or the next. With all thirteen nodes on those ten cores, the later build had 0.6 to 1.4 s, and the earlier was not run.
- Callers who keep a fixed number of calls in flight, on three links or more, get fewer done once their host is at a stride. With it off and on, `cores --size 4` made 1,340 and 1,257 thousand calls a second, `tenant --size 4` 1,250 and 1,344, and `cores --size 1` 581 and 468.
  A case with one link, which it cannot touch, made 481 and 379. So a loss of a fifth is neither shown nor ruled out.

## What stands in the way

The surge's first second is over 100 ms on some seeds. The restart and the hand-back cost seconds. `big-tenant` and `rush-hour` meet [other limits](hot-objects.md).

## With the new hand-back

cbb0bd26 and d103238f ran the whole `bad-minute` in turn, as `--release` builds on 32 cores, with seeds 54501 to 54503. The changes were not timed apart.

| | cbb0bd26 | d103238f |
|---|---|---|
| Valid | No; no; yes | Yes; yes; yes |
| The cores waited for their host, s | 207; 58; 64 | 104; 24; 1 |
| Bystander errors | 6,575,518; 2,490,011; 1,207,934 | 505,320; 0; 0 |
| Broken bystander references | 0; 49,320; 0 | 18,150; 0; 0 |
| Violations of P4, whose kind was not kept | 99,275; 924,525; 0 | 0; 0; 0 |
| Share p99 excess, ms | Over 1% failed in each | 2,458; 73; 58 |
| Its worst second before the restart, ms | Over 1% failed; the same; 3,965 | 141; 76; 58 |
| After the restart | Over 1% failed in each | Over 1% failed; 680; 770 |
| Victims recover, s | Not seen | Not seen; 16; 14 |
| Cores, over the whole load | 21.3; 21.2; 20.7 | 16.8; 14.7; 13.6 |

What stands in the way is the restart and the hand-back, and any time that the machine's host takes.

# A node whose packets fill its machine

It was first built and measured in commit 832e36d. The last section is about bringing it onto protocol 6.

## The problem

Among 1,000 one-core machines, `c7a24b3` had 11,329 errors and 5,518 broken references with no fault at all. The busiest one-core hosts fell up to 10 s behind. Their peers took the silence for loss, and sent
probes, then dials, then redials. So a node that had too many packets was sent more, and it stayed down after the load fell.

The process used little CPU, so no measure of its own work showed this. To see it on one machine, a workload's `dear_packets` makes one node sleep for each packet. `full-node.toml` sets 1.44 ms, and
raises the load sixfold for a while.

## What was built

A node that is behind says by how much in its datagrams: its *lag*. Two things follow, and only on links to that node.

- **Patience.** Its peers add the lag to the time that they wait before a probe.
- **A hold.** They let ordinary output gather for as long, so that it shares datagrams. The node holds its own output too. Hand-offs are never held.

Both are bounded, because the lag is the sender's word about itself. The simulator catches the removal of either bound, with seeds 43 (the hold) and 1994 (patience).

## Each change by itself

Single runs of `full-node` on 8-core virtual machines, before the rule of a quarter below.

| Build | Broken references | Errors |
|---|---|---|
| `c7a24b3`, with the new workload key | 2,100; other seeds 29 to 2,619 | 3,987 |
| [Fewer packets](quiet-links.md), and no lag | 6,572 | 7,393 |
| With the lag, but no patience | 112 | 377 |
| With the lag, but no hold | 532 | 770 |
| With both | 0 | 0 |

With both, shares on known links had a p99 excess of 34 ms and calls a p99 of 221 ms. The second after the load fell was normal.
We had guessed that halving the packets would at least help. It did not: once a node is behind, it is the probes and dials that keep it there.

## When a node counts as full

The first rule looked only at the queue: hold when packets wait 3 ms and the thread is never idle. That cured the stand-in, and ended the errors on 100 real machines, but left the p99 at 112 ms.
Those machines showed no standing queue. Their hosts throttle a machine that is over about 60% busy, and it then stalls for tens of milliseconds at a time. A forced hold of 120 ms
took the median share from 15 ms to 1.7, which showed that the packets were the cause. (That run was invalid, because the hold also slowed its setup.)

So where a packet costs 25 µs or more, a node with 16 connections or more now keeps the sockets to a part of its time. These are single runs of `federation` on 100 machines, twelve of them with four cores, at 1% loss:

| Rule | Share excess p50; p99, ms | Call p99, ms | Errors |
|---|---|---|---|
| `c7a24b3` | 14.3; 258 | 254 | 2,168 |
| The queue only | 15.0; 112 | 248 | 0 |
| Sockets kept to 28% | 2.1; 37.9 | 356 | 0 |
| Sockets kept to 21% | 1.4; 22.8 | 459 | 0 |
| The queue only, at 60% of the load | p99 58.4 | 122 | |
| Sockets kept to 28%, at 60% of the load | p99 29.7 | 225 | |

The hosts took back 16% of the median machine's time under the first rule, and 2% at 28%. This is a trade: calls wait so that shares do not. Shares are the main job, so we chose 25%, between the two that were measured.
The goal of 15 ms was missed. Seconds alternate between 10 to 13 ms and about 30, in step with a burst that the machines' tunnel sends every 2 s.

## On 1,000 machines

All runs are on one set of machines, in this order. The hosts took more time back in the later ones: 42 to 51 cores in all, against 25. `federation`, three regions, 1% loss.

| Run | Build | Share excess p99, ms | Call p99, ms | Errors | Note |
|---|---|---|---|---|---|
| Bare UDP, with no delay or loss | | 53 | 40 | | The median machine's figures. It meets more new paths than grano does. |
| The load | A | 51.7 | 373 | 0 | 25.9 on known links |
| With faults | A | 54.3 | | 7 | **Invalid.** The tunnel had lost its paths to two machines, and every error involved them. |
| Twice the load | A | 66.6 | | 146 | **Invalid,** for the same two machines |
| The load, with the hold at most 24 ms | B | 80.9 | 225 | 0 | 66.6 on known links |
| Twice the load | B | 121.9 | | 50 | All `Overloaded`, at one one-core node whose host took 29% of its time |
| With faults | B | 101.4 | | 37 | All `Overloaded`, at the same node |
| Twice the load | A | 108.5 | 557 | 0 | |
| With faults | `43f06d5` | 73.7 | 463 | 1,460 | **Invalid.** The tunnel had lost paths to two other machines, and the records were collected before the nodes' last checks ended. The errors that we read were links that never opened or fell silent. We did not trace them all. |

A and B are release builds from between `67a6bbf` and `43f06d5`. B is the later, and was built without link-time optimisation. No run broke a promise or lost a ticket.

**The call p99 misses its goal of 100 ms, and the hold is part of why.** With a hold of at most 24 ms it fell from 373 to 225, while shares on known links went from 26 to 67. That comparison is confounded by the build and
the hosts, but it agrees with the runs on 100 machines. Even the short hold missed the goal. The busiest one-core hosts have more first sendings than their machines can carry, so something must wait.

**First meetings set the share p99.** They were 15% of shares, with a median of 34 ms and a p99 of 69. The tunnel takes about 25 ms to open a path, which bare UDP pays too. 158,991 of them took no extra round trip, and 239 did.

## Promise 4 in the collapsed runs

The checker reported objects freed early, and others freed late. With seed 32 one was "freed early" at 50.18 s with a certificate lifetime of 6 s, and "outlived its holders" at 74.2 s with one of 30.
Both are one event: the link's lease lapsed at 44.2 s, and the object lingered for that lifetime. The holder was seconds behind and had not yet been told of the break. The checker assumes that only a scheduled fault breaks a session, so it
counted the reference as still held. We left it so, because a break with no fault is a failure anyway.

## Not built

Repair that lands on a full node is not paced by any rule of its own. It is held and merged like other output, and refused with `Overloaded` beyond that.

## On protocol 6

In between, [a link had learnt to see a queue in its round trips](bugs/10.2-collapse.md). Both signals stay. The round trip starts at a queue of 100 ms, which the real machines never had, but it needs no word from the other end and also sees a queue on the path.
A probe waits for the longer of the two, and not their sum, so the bound against the lease is the same.

**Only dear packets start a hold.** On `rush-hour-small`, 832e36d broke references in 4 runs of 8 with the hold, and in none of 13 without. Its nodes had three links each and were short of CPU for their methods, so holding merged nothing.
The quick rise now needs the same 16 connections and 25 µs as the slow one. Three overloaded runs then broke no reference. Two of them shared their cores with 8971a8f: 1.87 million deliveries against its 2.08 at a load average of 90, and later, with the release's other work, 2.34 against 2.30.
`full-node` still had no error and no broken reference, with each of three seeds.

**Sending replies sooner lost.** A call to a full node waits for the hold twice, and the replies to a held batch already come together. So commit 8bdfcb62 holds output that begins with a reply for an eighth as long. We expected a call p99 near 340 ms.
Each pair of `full-node` runs shared four cores of a loaded machine. Times are in ms.

| Replies wait | Call p99, seeds 1 and 2 | Share excess p99 | Its p99.9 |
|---|---|---|---|
| **The whole hold** | 582; 614 | 121; 190 | 211; 332 |
| An eighth | 500; 639 | 120; 250 | 406; 565 |

That node's hold is probably at its limit already, so each further packet goes into its queue, where shares wait too. A node whose hold has room to grow might gain, but only real machines can show that.

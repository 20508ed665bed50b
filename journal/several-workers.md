# A node that needs more than one core

## The problem

Four times the main job had a share p99 of 34 ms, on a machine that was half idle. [The earlier guess](scheduling.md) was that a second worker came too late.

It was mostly wrong. A log of every turn showed single jobs stalling for 2.5 to 5 ms, and six workers taking turns at being the one awake. The kernel's `schedstat` gave the reason:
the workers of five nodes ran for 4.9 cores and *waited for a core* for 1.4, with two thirds of the cores idle. This kernel wakes a thread that has been asleep on a core that is already running, because a halted
virtual core is costly to wake. So the helper landed on its caller's core, both got half of it, one parked as being in the way, and that repeated. Pinning each worker by hand took the p99 from 42 to 48 ms down to 8.

## Options

Five nodes on 16 cores of a 32-core virtual machine (AMD EPYC, family 26), while the other 16 compiled. Runs of 17 to 20 s, listed singly. They are noisy, so only large differences count.
The variants marked * are chosen by environment variables in `c071b9e`.

| 120,000 messages and 8,000 shares a second on each node | Share p99, ms | Cores |
|---|---|---|
| Release 0.1.0 | 41, 48 | 4.9, 5.0 |
| One worker only* | 15, 23 | 4.8, 4.6 |
| Helpers kept off the caller's core, and called only for a backlog* | 26 | 5.4 |
| The same, and as many stay awake as the CPU used calls for* | 8.8, 5.3 | 8.4, 8.2 |
| One worker, and a thread that only checks signatures* | 6.5 | 5.7 |

| A third more than that | Share p99, ms | Cores |
|---|---|---|
| As many awake as the CPU calls for | 12.5, 42 | 10.1, 10.6 |
| The same, with link locks that spin for 50 µs* | 8.8, 6.8 | 12.6, 9.4 |
| **The same, and each of n workers naps n times as long*** | 6.3, 14.5 | 6.9, 7.3 |
| The same, with the signature thread too* | 11.9, 42 | 6.2, 7.1 |

The signature thread looked best at first. On an idle but slower machine (family 25), ten nodes at four times the main job, three runs each and before the spinning locks:

| | Share p99, ms | Cores |
|---|---|---|
| Signature thread, and a second worker only after 3 ms behind | 60, 28, and a collapse with 555,000 errors | 15.7, 14.5, 18.1 |
| Helpers only for a backlog | 20, 19, 23 | 20.8, 17.5, 20.0 |
| As many awake as the CPU calls for | 7.9, 10.1, 10.8 | 25.0, 24.9, 24.7 |

## The choice

Workers keep off each other's cores while they sleep, and get all their cores back before they run a method. The number awake follows the CPU used, one for each 0.8 of a core. Time spent spinning does not count, or contention would call ever more.

That buys the p99 with cores: a second worker nearly doubles the time in user space, since every hot cache line then moves between cores. The signature thread shares almost nothing and is far cheaper, but it moves only a fifth of the work,
so it helps in a narrow band of load, and waiting for it to be enough is what collapsed. `68fa8f4` removed it.

The hot-tenant variant (skew 1.3, 60% of traffic on one object, 51,000 shares a second) gave a p99 of 4.2 ms with no errors. The release, run right after on the same busy machine, failed a million operations.

## Work stealing against a thread for each core

A node with one worker is a shard: its own tables, links and thread. So twice the nodes, each held to one worker, is the sharded design with two shards, and needed no new code. It pays a little extra, as shares between two shards of one node would need no signature.
Seven times the main job's rates over the 60 million objects of `brindlewood-x10.toml`, on all 32 cores, one run of 17 s each:

| | Messages a second, of 2.1 million | Share p50, ms | Errors | Cores |
|---|---|---|---|---|
| 15 nodes, one worker each | 1.29 million | 811 | 5.0 million | 17.7 |
| 15 nodes, two workers each | 1.93 million | 193 | 1.8 million | 26.3 |
| 15 nodes, default | 1.70 million | 332 | 2.7 million | 27.5 |
| 30 nodes, one worker each | 2.03 million | 52 | 1.0 million | 29.9 |

Shards carry 5 to 20% more here, and none of the four keeps up. Stealing stays, because a shard cannot spread one large tenant, which is the case that Brindlewood has, and because shards multiply the links and packets of the ordinary load.
An operator who wants shards can run more nodes.

## Why ten times the main job is still a miss

One node's part of it, 200,000 messages and 13,000 shares a second, is now carried: five such nodes had no errors and a p99 of 10 ms, on 2.5 cores each. Fifteen would need 38 cores, and these virtual cores slow down when all 32 are busy.
Past its limit a node also gets slower, not only later. Queues of 400 ms fall out of the cache, so each message misses it again when it is delivered, answered and freed: 13 µs for each, against under 7 µs on a node that keeps up.
On the whole workload it served 190,000 shares and 1.1 million of the 3 million messages a second, and refused the rest.

Running jobs between reads would keep the queues in the sockets, where they are cheap. It was not built, because stamps would then wait behind them and an overloaded node would lose its leases.

## What did not help

Pinning the ten nodes of the ordinary main job to a core each removed their wait for a core, and gained nothing: a p99 of 4.8, 1.7, 2.0 and 2.7 ms, against 2.9, 3.1, 1.4 and 1.4 without.

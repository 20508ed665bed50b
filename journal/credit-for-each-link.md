# Credit for each link

## The problem

Each session had a window of 1 MiB, and a node has thousands of sessions. So a host that fell behind took in half a million messages, and each then cost more: they held the claim rows, the tick visited their senders, and nothing stayed in a cache.
Rations refused the heaviest senders, but only those with over 64 messages waiting, and only after the backlog had formed. In `hot-flood` four cores fell from 229,000 starts a second to 53,000.

## The design

The host gives each link credit, in messages. What is beyond it waits at the sender, where it costs the host nothing. [The protocol](../docs/protocol.md#a-links-credit) has the frames.

| Question | Choice | Why |
|---|---|---|
| How much | The link's pace times its round trip and 5 ms, plus 64 | The first term adds up to 5 ms of the node's work however many links there are. The second makes links' paces equal. No link needs to know another's. |
| While the host keeps up | Twice that, plus a part of one pool of 16,384 | A burst on a quiet link needs no round trip, and a crowd's idle credit is 64 a link. |
| Who waits | Sessions take turns in laps. One that sends four or fewer in a lap draws on a reserve instead. | With thousands of sessions a lap takes hundreds of milliseconds, so even a fair queue is too slow for a light sender. |
| Shares | A second reserve, which also pays for the giver's waiting messages in that lane | Otherwise write-then-share waits for a lap. |
| Who is refused | A session whose own queue keeps growing, while the host says that it is full | Only the host can tell an overload from a dip. Only the session's queue can tell a flood from a fixed number of calls in flight. |
| A slow tenant | A quota of its own, renewed each tick | See below. |

## What failed on the way

The judges were the 26 tests in `tests/overload`, whose limits were not changed, and `hot-server`.

| Try | What happened |
|---|---|
| A slow tenant's messages are simply not counted, and rations hold them back (cc1ab89d) | All but one old test passed. But tenants take equal turns, so in any overload the busiest two or three look slow. They gathered 35,000 to 53,000 messages, from sessions too light to be rationed, and the share p99 was 0.1 to 4.9 s. |
| Equal turns for all waiting sessions | By arithmetic, 12,000 messages that a flood got in before its first refusal leave at a fair 40 a second. Three quarters of a lap now go by the queues' lengths. |
| Growth is judged for the whole link | By reading, it would refuse a fixed number of calls in flight beside another session's flood. |
| The pool's part comes back as soon as the queue is short (cd4389f7) | The sender's whole queue came at once, 3,500 messages at a host that starts 400 in a tick, and the cycle began again. The link now stays wary for a second. |
| The first few messages go uncounted even under a quota | They took the tenant's turns unseen, so its quota fell to nothing and the host idled. |
| A tenant is slow if its part takes over two ticks | A small window hides it: a tenant that starts 100 in a tick holds a quick neighbour's senders to the same pace, and never looks slow. It is now slow if it holds most of the credit at three ticks in a row. |
| A slow tenant's reserve follows its quota | The flood's first backlog took the quota to one, and over 1,000 light calls were refused. |
| A session's queue is a part of the link's pace | Too long for a slow tenant's sessions. It is now a tick of the session's own pace. |
| `ready` waits for an empty lane | Beside a greedy task it got 159 calls in, of 2,000 that the test asks for. It now gets places in the queue, in turn. |
| A session is forgiven whenever its queue empties (634c1b3a) | Middling sessions were then never refused, laps grew, and accepted calls had a p99 of 0.84 s against a limit of 0.6. |
| A session's window grows with all the credit that its link gets (f1b79f47) | On a short path the credit for messages that were only set aside doubled it, and a move beside a busy facet missed its 45 s. It now grows only to about three round trips' credit. |

That p99 is sensitive. Small changes to the turns moved it between under 0.6 s and 0.95 s.

## Measurements

These are `--release` builds on a machine whose other cores were building. **Each is a single run,** and the same load fitted in some runs and not in others: one core carried between 140,000 and 270,000 starts a second. So only large differences mean anything.
The builds after the start also have others' changes to workers and ticks.

`hot-server`, seed 21, its hot node on one core, in the seconds of its second surge after the first:

| Build | Thousand starts a second | Waiting at the host | Share p99, ms | Normal again after |
|---|---|---|---|---|
| Before (17d12099) | 95 to 124 | 284,000 to 541,000 | Over 1% failed | Over 3 s |
| Slow tenants uncounted (cc1ab89d) | 122 to 138 | 27,000 to 39,000 | 123 to 3,572 | 2 s |
| With quotas (6bdb0520) | 206 to 227 | 7,000 to 10,000 | 47 to 68 | 1 s |
| Wary windows, 20 ms (85737a15) | 159 to 218 | 4,000 to 7,000 | 39 to 59 | 1 s |
| The same with 3 ms and a floor of 32 | 176 to 213 | Under 1,000 | 18 to 23 | 1 s |

So a shorter wait cost no throughput, and 5 ms was chosen. The surge's first second had a p99 of 0.23 s in the last two.

`hot-flood`, seed 11, on four cores, in its last surge: 53,000 to 311,000 starts a second before, with up to 548,000 waiting and 619,161 errors. With 85737a15 it was 279,000 to 324,000, with at most 14,000 waiting and no error.

`hot-server` with seed 7471 and `hot_nodes = [1, 0.01, 0.9]`, which offers the one core about 270,000, 570,000 and 1,400,000 messages a second. Each range leaves out its surge's first second:

| Offered | Thousand starts a second, before | With a7ebd1d6 | Share p99, ms, before | With a7ebd1d6 |
|---|---|---|---|---|
| 270,000 | 118 to 133 | 139 to 144 | 2,425 to 30,409 | 30 to 31 |
| 570,000 | 100 to 119 | 171 to 189 | Over 1% failed | 20 to 24 |
| 1,400,000 | 123 to 144 | 144 to 194 | Over 1% failed | 25 to 28 |

The new run was valid and kept every promise, with at most 7,200 waiting at the host. First seconds had a p99 of up to 381 ms. After the last surge its senders took over two seconds to empty, and some were still refused in the third.
The best that one core carried in any run was 273,000, so these keep 63% to 69% of that at twice as much, and 53% to 71% at five times. The aims were 85% and 60%. Where the rest goes was not profiled.
The old run never recovered. It gathered 1.5 million messages, broke 804 references, and the checker counted 230 recipients who overtook a write. Those were [most likely lost with the breaks](bugs/10.231-recipients-miss-lost-writes.md).

A calm `federation` at half its rates, seed 7472, had a share p99 excess of 6.6 ms before and 8.5 ms after, on 7.3 and 7.2 cores. One pair cannot tell that from noise. `far-pair`, seed 7473, had no error.

## What is left

- **Redemptions have no allowance.** They and the calls piped on them use no credit, so only the quotas bound a flood of shares from a third node. Making them wait at the recipient would only move the queue, and refusing there would lose a share that was accepted. The giver must be refused, by the state of her own link to the host, which the link that carries her message cannot see today.
- **A node's own senders have no credit.** In `hot-flood` two fifths of the load start on the hot node, whose generator falls seconds behind. That run is still invalid, and its slowest shares were probably issued late.
- **The six conditions stay.** The last two now decide when a host says that it is full. The other four still serve busy objects and senders on the same node, which no link's credit reaches. None was shown to be needless.
- **A mild overload still queues for 3 s before anything is refused,** though now at the senders.
- **The first second of a steep one is slow for shares,** since the heaviest sessions' lanes are then too long to be taken along.
- A window is in messages, so methods that take very different times share a link by count, until one tenant is found slow.
- The other fixed windows in [three limits at a peak](three-limits-at-a-peak.md) are unchanged: no workload here reaches them.

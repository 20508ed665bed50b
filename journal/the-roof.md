# The roof of the main job

**The problem.** A count of cores says nothing of how much is left to gain. This is the estimate that [the figures of `2902fce6`](the-release-measured.md) were set beside.

The *roof* is the least that `brindlewood` could cost on such a machine at its calmest, with a share p99 of 2.5 ms and a call p99 of 2 ms. It counts only what the load forces, at each primitive's best time, with warm caches and no allocation or lock.
grano's parts are from one `perf` profile of all ten nodes, in a build without link-time optimisation and with one worker each. Its cores are those parts of the total above, rounded.

| Term | What the roof counts each second | Roof, cores | grano's part | grano, cores |
|---|---|---|---|---|
| The protocol's steps and tables | Three cache misses for a train of messages, overlapped | 0.005 | 20% | 1.4 |
| Mailboxes, scheduling and references | Nothing | 0 | 19% | 1.3 |
| Packets, in the kernel | 81,000, at 3 µs | 0.25 | 12% | 0.9 |
| The transport and its threads | Nothing | 0 | 10% | 0.7 |
| Signatures | 6,400 made at 6 µs, and 12,400 checked at 4 µs with AVX-512 | 0.09 | 9% | 0.6 |
| The generator and the checker | Nothing | 0 | 8% | 0.5 |
| The ledger | 570 syncs, at 22 µs | 0.013 | 7% | 0.5 |
| Coding and copying | 5 ns for a frame | 0.003 | 6% | 0.4 |
| Wake-ups | 11,600, at 10 µs | 0.12 | 4% | 0.3 |
| The allocator and the clock | Nothing | 0 | 3% | 0.2 |
| The cipher | 75 MB | 0.016 | 2% | 0.14 |
| **All** | | **0.5** | | **7.1** |

So grano takes about 14 times the roof. Packets and wake-ups are within four times theirs. The largest gap is its own work on each message, in the first two rows.
The roof for memory is 227 MiB, at 12 bytes each for an object, an export and an import. grano's [three take 152](where-the-bytes-are.md).

## What gives first at 100,000 machines

This is reasoning, not measurement. There is no directory and no broadcast, so a machine pays only for the machines that
it talks to. Three things grow all the same, in this order:

1. **Heartbeats at popular hosts.** A link with live sessions costs 0.4 packets a second each way. An object that everyone
   holds gives its host 100,000 links and 40,000 packets a second each way. That is several cores before any work,
   and a node has room for only [so many links](../docs/guarantees.md#limits). Such an object needs replicas, each with its own holders.
2. **First meetings.** With 250 machines, 0.2% of shares needed a new link, and with 1,000, 19% in the first half minute.
   Where most partners are strangers, most do. A [first flight](../docs/protocol.md#first-flights) spares them the handshake's round trip, but not its packets. An idle link ends after 20 s.
3. **Returning from a cut.** Dials are limited for each node, but the work of replacing references lands on the hosts
   that had most of them, all at once.

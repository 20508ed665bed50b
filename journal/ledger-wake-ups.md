# What a lone write wakes

## The problem

`brindlewood.toml` makes 300 ledger writes a second over ten nodes, and the ledgers' threads used 0.57 cores for them.
The profile was flat, with half of it in the kernel. What stood out was 9,200 context switches a second: 31 for each
write, each on a cold cache. At 30 writes a second for a group, there is nothing for a group commit to gather.

A write went to both keepers, and so did the news of its commit. Each of the three members then woke its disk's thread
twice, to sync the entry and to apply it.

## Options

One run each of `brindlewood.toml` with 600,000 objects, on a machine that was busy with other work. The same work cost
up to 30% more from one run to the next, so the workers' CPU is given as a yardstick, and the switches are the steadier
figure.

| Design | Ledger's cores | As a share of the workers' | Switches/s | Mint p50, p99 |
|---|---|---|---|---|
| As released | 0.57 | 13.5% | 9,200 | 8.0, 20.2 ms |
| Commits announced with later messages, small applies done in place, the log's tail in memory | 0.51 | 9.2% | 6,100 | 6.6, 12.3 ms |
| The same, and one keeper gets entries in batches (chosen) | 0.31 | 7.7% | 4,500 | 6.5, 14.5 ms |
| The same, syncing on the ledger's own thread (`0a67c8e`) | 0.33 | 6.9% | 3,400 | 6.5, 13.7 ms |
| The chosen design, sleeping on a futex and not in epoll | 0.37 | 7.6% | 4,800 | 7.9, 18.9 ms |

Syncing on the ledger's thread would let one slow disk stop the heartbeats of three groups, for a tenth less CPU. The
futex gained nothing, and would have broken transports that use tokio's sockets.

Batching for one keeper gives up the faster of two answers, which shows in the tail. Four alternating runs of
`grano bench ledger speed`, as the machine's load fell from 14 to 6:

| Design | Lone mint, p50 | Lone mint, p99 | Mints a second |
|---|---|---|---|
| As released | 1.10, 1.16, 1.13, 0.77 ms | 8.4, 3.2, 2.8, 4.0 ms | 69,000, 76,000, 113,000, 103,000 |
| Both keepers at once | 0.95, 0.86, 0.95, 0.83 ms | 2.4, 2.9, 1.6, 1.3 ms | 74,000, 98,000, 81,000, 84,000 |
| Chosen | 0.76, 0.83, 1.06, 0.73 ms | 4.9, 2.0, 2.0, 1.4 ms | 86,000, 63,000, 91,000, 86,000 |

In two earlier pairs, with more threads than cores, its p99 was worse than the release's: 10.3 and 7.7 ms against 7.2
and 5.6. It also delays the third copy by up to 0.2 s, which matters only if two disks are lost in that time.

Those runs batched up to 64 KiB, and over eight pairs their mints a second averaged 13% below the release's. With
16 KiB a busy group sends to both keepers at once. Five more pairs then gave 66,000 to 78,000 against the release's
49,000 to 78,000, and a lone p99 of 1.7 to 12.2 ms against 2.2 to 7.1.

Making the idle ticks of a node's groups fall together saved nothing (19 wake-ups a second against 17), and was removed.

## The miss

The aim was 0.15 cores. The disk's thread alone takes 0.13, for a little over two syncs a write, and two is the least
that the promise allows. Fewer syncs would need writes to wait for each other, about 30 ms to halve them. The rest is
openraft's tasks, run seven times a write.

## Found on the way

- A home that is killed after sending an entry, but before writing it, restarts behind a keeper and may not stand. The
  keepers waited 3 s for it to fall silent. The simulation had missed this by the luck of its timing. A keeper whose
  leader asks for a report now looks whether that leader is behind.
- With three followers, during a change of keepers, two could step in at the same instant in either order, and a seed
  no longer replayed. Nothing is batched during a change now.

## The contracts, read again

| Contract | Finding |
|---|---|
| openraft: votes and entries are synced before they count, in order, and are readable at once | Kept. |
| openraft: an unsaved commit index may let reads go back | No read is served before an entry of the new term is applied. |
| openraft: applied state must be durable or replayable | The log is purged by a synced write that follows the applies in one sequence. |
| fjall: a table is never ahead of the journal | Checked in 3.1.13, which is now the least version. It was 3.1.0. |
| A new folder's name is synced in its parent | Only the innermost was. Now each new level is. |
| Linux keeps the pages of a failed sync, marked clean | A restart could have read them and written behind a hole. They are now dropped. This is not tested: it needs a disk that fails. |

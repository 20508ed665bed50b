# Where the time of tickets goes

## The problem

`revocable` mints 4,000 tickets a second, revokes 4,000 and opens 10,000. It took 16 cores, with a share p99 excess of 30 ms, and the goal was 10 ms on 10 cores.
In the main job a mint or a revocation took 1.7 ms of CPU, and the goal was 0.5. **Both are missed.**

Every figure is from a `--release` build on a virtual machine whose other cores were compiling, so the same work cost up to twice its usual CPU. **Each is one run, and counts are the figures to trust.**
"Before" is cbb0bd26. The later builds had jemalloc's profiler compiled in, and switched off.

## The profile, and the limit

The *slice* is four nodes with a third of `revocable`'s tickets and none of its other load: 2,667 writes a second, with keepers 20 to 50 ms away. It took 3.8 cores, sampled by `perf` on 17d12099.

| What | Cores | The least that it could be |
|---|---|---|
| Raft and its messages, on the `ledger` threads | 0.68 | 0.1, with one entry in flight for each round trip |
| Syncs and the memory tables, on the disk threads | 0.50 | 0.15: those entries' syncs, and 13 insertions of 3 µs for each write |
| Flushes and merges | 0.11 | 0.05 |
| A task on the program's runtime for each write, and waking it | 0.2 | 0 |
| Reading records, on the workers | 0.2 | 0.05 |
| The rest of opening, minting and revoking | 0.45 | 0.2 |
| 16,000 calls, their packets, and the checker | 1.6 | |

The last column is an estimate. Most of the first two rows is paid for each *entry*, about a millisecond on the three members together, and each ledger made nearly 200 a second.

In the main job a ledger has 30 writes a second, so each is an entry. It needs two syncs, and one takes [0.22 ms of CPU at best](ledger-on-the-worker.md#the-miss) on this disk.
So 0.44 of the 0.5 ms is gone before any other work, unless writes wait some 30 ms for each other.

## The changes

**A steady pace.** After a burst of five, small entries leave 16 ms apart and not 4. One still leaves at once if all before it have committed, so near keepers see no change, and 64 KiB need not wait either.
A fixed 16 ms was not built, since a ledger with 30 writes a second would then delay two in five of them and save little.

With saves that much later, a relay's one-way message was refused during a move in `each_in_a_chain_of_shares_writes_after_his_giver`, every time. That was not traced, and it passes since [a move needs no lull](moving-without-a-lull.md).
It does not pass narrowly: 116 variants, with syncs of 1 to 60 ms and stalls of up to 4.5 s, had no error. The chain is refused only if its tenant stays behind (4.242), and then loses nothing that was accepted.

**No task for a mint or a revocation.** The ledger keeps a mint's places until it commits. A revocation gets a task only if its caller gives up.

**Memberships are shared,** and no longer cloned several times for each message.

| The slice, seed 53306 | Before | With those three (f9e9603d) |
|---|---|---|
| `ledger` threads: cores; wake-ups a second | 0.69; 3,824 | 0.37; 1,677 |
| Disk threads | 0.52; 5,548 | 0.30; 2,327 |
| The program's runtime, which shows the second change alone | 0.16; 3,173 | 0.015; 108 |
| Workers | 2.63; 8,028 | 2.23; 5,934 |
| All cores | 3.96 | 2.97 |
| Mint p50, p99 | 49, 102 ms | 69, 147 ms |

The pace should add 6 ms to a mint, and that run shows 20. Opens, which wait for no write, were slower in it too. With seed 53312 on a quieter machine, the same build gave 53 and 115 ms.

**No read waits for a sync.** lsm-tree holds one lock while a flush or a merge syncs its manifest, and every read and write took that lock. Opens, mints and revocations read on a worker, so all its shares waited too.
The store now publishes the tree's parts itself, and its own thread frees the old ones. A filter in front of each memory table spares most reads a search of it.

| The slice, seed 53312 | f9e9603d | With this (7764d2ef) |
|---|---|---|
| The workers' five longest laps, of 84 node-seconds | 5, 7, 7, 9, 10 ms | 4, 5, 5, 5, 5 ms |
| Mint p99; open p99.9 | 115; 126 ms | 109; 107 ms |
| Workers' cores | 1.83 | 1.77 |

We expected this lock to be most of the 30 ms, and on this disk it is not. A slower one would gain more.

## The whole of `revocable`

On 24 cores for 20 s, with seed 53310. All three were valid, with no violation or bystander error.

| | Before | f9e9603d | 7764d2ef |
|---|---|---|---|
| Cores | 18.9 | 16.6 | 17.8 |
| Of those, the ledger's threads and the program's runtime | 3.06 | 1.99 | 2.14 |
| Share excess: p50, p99 | 12.9, 100 ms | 8.7, 130 ms | 10.8, 58 ms |
| The longest lap of any worker | 209 ms | 137 ms | 48 ms |
| Workers at work, on twelve nodes | 44 | 32 | 37 |
| Their waits for a core, in seconds each second | 23.5 | 9.5 | 13.1 |
| MiB | 6,860 | 5,892 | 5,983 |

## What stands in the way

**The workers take 15 cores, and the code of tickets is about a seventh of that.** Each node runs three or four, which wait for a core about as long as they run. So these runs cannot judge the p99, and no change to the ledger can reach 10 cores.

**A lone write** took 1.97 ms on the ledger's and the disk's threads before, and 1.73 after, in `brindlewood` with seed 53311. It wakes the first 8 times and the second 10, on cold caches, and the profile is flat.
A Raft of our own might save half of the first thread's share, or 2% of the main job. It was not built.

In `grano bench micro`, three runs of each in turn gave these, in thousands a second. `open` may have lost up to a tenth, which is not traced.

| | Before | 7764d2ef |
|---|---|---|
| `mint` | 22, 27, 27 | 26, 30, 29 |
| `open` | 48, 51, 54 | 48, 36, 48 |
| `create` | 188, 237, 330 | 185, 284, 332 |

## `many-tenants` cannot be valid as it is judged

A run is valid if 99.5% of its arrivals are issued. A restarted tenant has nothing to send on until it has refilled a slot, and the workload has it refill each at a random time within 10 s.
With about twelve slots the first comes after 0.8 s, and that node has a quarter of the load. By that sum, **0.65% of the arrivals go unissued even if the runtime takes no time,** unless the home returns too late to matter.
One run before these changes, with seed 53304, left 3.1% unissued. The rest is the runtime's: the home takes seconds to open its tenants' 87,000 desks. The rule was not changed.

# Getting the cores back

## The problem

After [the counted tables](counted-tables.md) the main job took 1.19 times the cores of release 0.1.0. The first aim was to be no dearer, and the second was half. **Neither is shown to be met.**
On a quiet 32-core machine, still over TCP, three alternating runs of 25 s gave 6.35 cores (6.32 to 6.44) against 5.81 (5.76 to 5.84), with a share p99 of 1.57 ms for both. That is 1.09.
Datagrams then took off 3% in one paired run. With them, three full runs on an 8-core machine gave 1.00 to 1.02, and one paired run gave 1.07.

## Measuring 1%

The 8-core virtual machines (AMD EPYC, family 26) had no hardware counters, and identical runs differed by a tenth. So two builds ran *at the same time* on one machine, each with half of the main job: five nodes, for 12 s.
Both then meet the same noise, and a build against itself gave 0.996 to 1.000. A half has fewer links and signatures, so it understates what those cost. Most of these builds had thin LTO.

| Idea | Cores, as a ratio, for each pair | Kept |
|---|---|---|
| [Tables for frequent signers' keys](certificate-signatures.md#a-faster-check) | About 0.94, from profiles of whole runs | Yes |
| jemalloc, with huge pages and one arena | 0.955, 0.957, 0.959 | Yes |
| Loading the rows of replies, names, accounts and mailboxes ahead | 0.980, 0.987, 0.987 | Yes |
| Shrinking the tables of questions and answers, and sharing mailboxes' rings | 0.987, 0.988, 0.993 | Yes |
| A reply's callback without a task | 0.996 three times | Yes |
| Marking errors and rare branches cold | 0.996, 1.000 | No |
| Forcing every hinted function inline | 1.003 twice | No |
| No call for a frame without references, and no fence on an empty queue | 1.007 | No |
| Boxing a cleared turn, so that less is moved | 1.000 | No |
| A higher inlining threshold | 0.992, 0.989 | No: a longer build |
| `x86-64-v3` | 0.993, 0.986 | No: not portable |
| Optimising for size | 1.091 | No |
| Huge pages for the program's code | No gain in six whole runs | No |
| **A build laid out by a profile** | 0.863, 0.863, 0.864 | As a script |

The profile-guided build is not the default. It needs `llvm-profdata` and twice the build time, and a stored profile would go stale with every change. The release was not given the same treatment, so its figure is no part of the ratio above.

The generator's 500 µs of gathering was removed, which is a change to the harness. It gave 1.000 on this core and 1.008 on the release, since a busy node's timers gather arrivals anyway.

## The allocator

mimalloc's `malloc` was the hottest instruction of all, at 0.18 cores: it goes through a page's whole free list before it reuses a block, so each block is cold. Turning its purges off saved about 0.3 cores,
probably because they split huge pages, but cost 400 MiB.

| Whole runs | MiB | Cores against jemalloc, paired |
|---|---|---|
| mimalloc | 3,150 | 1.045 |
| mimalloc without purges, behind a last-in, first-out cache of our own | 3,600 | 0.988 |
| jemalloc with huge pages | 3,220 | |
| **The same, with one arena** | 2,600 | 1 |

Our cache was unsafe code, for 1% and a gigabyte. jemalloc's price is that the build needs `make`. An export and its import take 188 to 189 bytes with it, where mimalloc took 185 on the same machine.

## Where the time is now

One profile of the whole job over TCP, 5.6 cores in the workers and about 0.4 in the ledgers:

| | Cores |
|---|---|
| The kernel | 1.0 |
| Taking packets in: frames, tables and mailboxes | 0.9 |
| The generator, with the sends that it makes | 0.8 |
| Methods, the checker and their replies | 0.5 |
| Signing and checking | 0.6 |
| Choosing jobs, completing replies and honouring certificates | 0.5 |
| The rest: encryption, sealing, tasks, timers | 1.3 |

Outside the kernel and cryptography no line has more than 0.06 cores. I expected prefetching to remove 0.7, and it removed under 0.1. A turn handles about seven messages and finds its *code* cold as well:
shares alone, a fifteenth of the messages, cost half of the whole job's time in grano, and only the profile-guided layout gained much. Half the cores needs fewer and longer turns, or far less code on the path, and not more tuning.

## What got slower and is not mended

With everything in the cache the new core does about twice the work of the old. Alternating runs on one such machine, with thin LTO against the release's fat:

| `grano bench micro`, a second | Release 0.1.0 | Now |
|---|---|---|
| `call` | 1.63 to 1.68 M | 0.69 and 0.99 M |
| `oneway` | 2.73 to 3.15 M | 1.21 and 1.61 M |
| `share` | 193,000 and 195,000 | 99,000 and 104,000 |
| `cores --size 4`, one run, over TCP | 2.69 M | 0.54 M |

That profile is flat too. The last row is [the one lock](one-owner.md): the host stays on one core.

## Overload

`micro overload` found peaks of 425,000 and 560,000 messages a second, over TCP and over datagrams. At twice the peak 90% and 61% of it got through, and at five times 39% and 34%. Admitted calls had a p99 of 4.7 s,
and the nodes had not recovered 20 s after the worse burst. No reference broke. The aim was 90%, 50 ms and 2 s.

Refusing new work at its source was not built. The case's generator shares its node's core and issues every late arrival, so by estimate a refusal would have to cost under 3% of a message to keep 90% at five times.
The bare prototype gets there by dropping late arrivals before they are made. And a limit of 50 ms would refuse a program that sends a large burst and then waits, which works today.

# What grew since 0.5.0, and what was cut

## The problem

`brindlewood` peaked at 2,945 MiB in 0.5.0 and at 3,353 [later](credit-and-owners-beside-0.5.0.md), and nobody knew why.

## The census

jemalloc's sampling profiler ran on four of its ten nodes, with their usual objects and half their rates. Their heaps held 721 MiB, their anonymous memory was 895, and each also had 47 of files mapped.
0.5.0 was not profiled, so what is new comes from reading the changes.

| MiB on four nodes | What | Since 0.5.0 |
|---|---|---|
| 138 + 18 | Objects, and their state | |
| 80 | The load's places | |
| 65 | Import rows and their index | |
| 58 | Handles to imports | |
| 43 | Export rows | |
| 43 | Sessions, and their handles | A row has about 60 bytes more. A handle has passed 256, and so takes 320. |
| 39 | Tasks that watch a desk | |
| 38 | Gates, slots and names of minted objects | |
| 37 | References to a neighbour's object | |
| 32 | The table of claims, once a second worker has joined | New, at 8 MiB a node |
| 17 | Tickets' addresses | |
| 13 | Counts of one-way messages | New. It grows for as long as more references carry one. |

Over ten nodes at the full rate those new parts come to about 200 MiB of the 400. The program's text is counted once for each process, so its growth counts tenfold, but that was not measured.

## The changes

Each saving is worked out from the sizes, for the whole job. They were measured only together.

| Change | Saves | Held by |
|---|---|---|
| An import's row sits at its export's number, as [was tried before](where-the-bytes-are.md): 16 bytes and not 29 | 85 MiB | `strangers/sizes.rs` |
| Records are flushed once 4 MiB have been in memory for 10 s | Up to 35 MiB a node | `records_leave_memory_with_no_further_write` |
| Tickets for one home share their address | 370 bytes a ticket, or 40 MiB | A test in `tickets/address.rs` |
| A gate takes 320 bytes and not 448, and its lone row needs no tree | 128 to 420 bytes a gate, or 20 MiB | An assertion of its size |
| A session's handle fits 256 bytes again | 15 MiB | The same |

| Peak MiB, one `--release` run each | Before | 7764d2ef |
|---|---|---|
| `brindlewood` for 25 s, seed 53311 | 3,390 | 3,032 |
| `revocable` for 20 s, seed 53310 | 6,860 | 5,983 |

**That is not below 0.5.0's 2,909 to 2,960,** though those had link-time optimisation, which makes the text a third smaller. `federation` was not run.

The earlier flush costs a quiet ledger more merges. In that `brindlewood` the ten nodes spent about a second of CPU in all on flushing what the set-up had written.
A stranger can scatter her identifiers so that none has its place. In a slab such an import took 123 bytes against a charge of 96, so those rows are in plain pages.

## What is left

- The allocator keeps a quarter more than the heap holds, or about 430 MiB. Doing without huge pages [saved half of that](where-the-bytes-are.md), for 5% more cores.
- The table of claims takes 80 MiB in all, and stays after its workers have left.
- Counts of one-way messages take about 50 bytes for each reference that has ever carried one. In a long run that would reach 300 MiB. They could go while nothing is pending or lost.

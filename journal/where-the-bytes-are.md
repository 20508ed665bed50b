The table of exports in this entry is only in commit 832e36d. That of imports [came back](memory-since-0.5.0.md).

# Where the main job's memory goes

`brindlewood.toml` peaked at 2,867 MiB, summed over its processes. The goal was 1,800, and 160 bytes for an export with its import. Both are missed.
All builds here have no LTO, and ran on a shared machine.

## The census

jemalloc's sampling profiler, with one dump from each node during the load, gave these. The last column is from a second profile or from the sizes of the types.

| MiB | Whose | Before | After |
|---|---|---|---|
| Objects, at 64 bytes | Product | 370 | 370 |
| Handles to imports, at 32 | Product | 175 | 175 |
| Import rows and their index | Product | 180 | 95 |
| Export rows, at 24 | Product | 130 | 130 |
| The ledgers' memory tables | Product | 170 | 170 |
| Tasks that watch a desk | Both | 130 | 50 |
| The register of minted objects, and their slots | Product | 95 | 50 |
| Sessions | Product | 55 to 110 | The same |
| Tables for checking signatures | Product | 63 | 63 |
| The load's places | Harness | 400 | 200 |
| The load's objects | Harness | 90 | 45 |
| The load's tickets | Harness | 50 | 50 |
| Not heap: the program's text, counted once for each of ten processes | Neither | 240 to 260 | The same |
| Not heap: the checker's records, and the supervisor | Harness | 100 | 100 |

The allocator keeps about a tenth more than is allocated. Without huge pages the peak was 213 MiB lower, and the cores 5% higher, in one pair of runs.

## What changed

- **Places.** The load reserved twice the room, with a comment that unused room is never resident. With huge pages it is.
- **Tasks.** An async block that takes a future and pins it keeps room for it twice. A task that waits for a reference to break took 2,560 bytes.
- **Minted objects.** Each had a channel of its own to announce its end, and two copies of its name. They now share one notifier, and keep a hash.
- **Imports** were found through a hash of the holder and the object, which nothing needed any more. A host numbers its exports densely, so a row now sits at its export's
  number: 16 bytes where there were 33, and one cache miss where there were two. The host chooses those numbers, so the table grows only with the count of imports.
  A number that is too far out, or whose place a broken session's import still has, goes to a hash table.
- **Vacant exports** are chained through their own rows, so dropping six million allocates nothing.

| Peak, MiB | Before | After |
|---|---|---|
| The whole job, with the first three changes | 2,867 | 2,510 |
| The whole job, with all of them, on a swamped machine | 2,898 | 2,359; 2,367; 2,491; 2,598 |
| All its objects at a quarter of its rates, for 40 s | 2,665 | 2,157 |

The runs of the second row had backlogs and refused calls, before and after, so they are too high. Other parts of the runtime changed between the builds too.
By the census, about half of the 500 MiB is the harness's.

## An export and its import

`micro hold` went from 145 + 89 bytes to 145 + 72. Its objects come out through a ticket, so the host also keeps 48 bytes that tie each to its gates.
The structures without that add up to 64 + 24 at the host, and 16 + 32 + 16 at the holder: 152.

Not tried, with what each would save:

| Change | Saves | Why not |
|---|---|---|
| Keep the gates in the export's row | 40 bytes of `hold` | Each call through a share would allocate. |
| Put an object's state in the same block as the object | 16 bytes each, or 90 MiB | It needs unsafe code in every path that reaches an object. |
| Flush the ledger's memory table at 4 MiB, not 16 | About 120 MiB | It makes more tables to compact, and that cost was not measured. |

# Bounding a ledger's disk

**The problem.** With one keeper dead or slow, overwrites of 1 MiB filled a home's disk within a minute (1.920, 1.921), and a disk that was half full never got room back (1.922). Two things had no bound: the log, and the outdated records in the tables.

## The log

| Option | Why, or why not |
|---|---|
| Slow the writes to the slowest keeper | One member would then cost the group its speed. |
| End a stream whenever a purge waits for it | A purge is due every 4,096 entries, so a lag of a few seconds would cost a full copy of any size. |
| Keep the log for as long as a copy takes | That was the rule. A copy that is slower than the writes never leads to their end. |
| **Keep 96 MiB, and as much as a full copy costs** | Taken. The cost is half of the tables that hold the group's records, or what a running copy has sent if that is more. |

Uploads count for a quarter, since no merge copies them, so a stumble under an upload costs no more copies than it did. A member that needs a copy anyway is not waited for.

## The tables

All are merged as soon as half is outdated, so that merge writes no more than it frees. Writes wait if they outrun a merge.

With too little room for that merge, the plan was a strategy of our own that merges a few tables at a time. lsm-tree does not export the types that one must name. Its levelled strategy merges only upper tables that lie within the lower ones, and each flush spans all keys.
It can drop the tables within a range, though. So their live records are written again as ordinary writes, and they are dropped. At first that never dropped anything, since the flush of those writes lay within the range too. Each now has one key beyond it.

## Figures

Three nodes each had a tmpfs of 953 MiB. Four writers overwrote 400 files of 250 kB of noise. It was a test build, on four cores of a machine with a load of about 70, so the rates say little. Each is one run.

| One keeper is | Written | Saves a second | Slowest save | Bytes that the home wrote for each (`wchar`) | Most on each disk, MiB |
|---|---|---|---|---|---|
| Well, before the change (a release build, larger disks) | 1.5 GB | 74 | 0.19 s | 7.08 | 456, 493, 492 |
| Well (larger disks) | 1.5 GB | 62 | 0.18 s | 6.95 | 456, 430, 446 |
| Dead | 10 GB | 104 | 0.48 s | 7.72 | 784, 416, 140 |
| At 20 Mbit/s | 2 GB | 67 | 0.45 s | 7.53 | 880, 441, 277 |
| Killed after every 5 s of running | 2 GB | 68 | 1.68 s | 7.17 | 895, 507, **953** |

No write failed. But the keeper that was killed filled its own disk, which is [1.950](bugs/1.950-restarting-keeper-fills-its-disk.md).

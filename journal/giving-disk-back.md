# Giving disk back

**The problem.** A node that had removed a tenant of 240 MB gave nothing back in two minutes. Tables are merged only when new writes fill a level, and the removals themselves, being small, stayed in memory.

| How to know | |
|---|---|
| Count the bytes at each removal | A read for every removal, and the log removes every entry. |
| Count removals | Sixty of them hid 240 MB. |
| A tenant's removal asks for it | Keepers, moves and deleted objects would each need the same. |
| **Sample the tables** | Chosen. Every 10 s, 1,024 blocks are drawn by size, and a block counts as outdated if anything newer has its last key. An idle store reads nothing. |

| How to free | |
|---|---|
| Merge only the tables concerned | lsm-tree does not export the types that a strategy needs. |
| Drop the tables in a range | That can drop a removal and keep the value under it. |
| **Merge them all** | Chosen, once a fifth and 8 MiB are outdated and that has stopped growing. It then rests nine times as long as it took. |

One thread flushes and merges, so a long merge would stop every write after 48 MiB. A second thread would race with the undoing of a failed change, which rewrites the manifest's pointer.
So a merge pauses for flushes, from lsm-tree's filter. It gives up there if the store closes, or if 64 flushes wait.

**Result.** The same node fell from 444 MB to under 100 within 30 s, on a loaded machine.

**Limits.** A tenant with under a fifth of its node's records waits for ordinary merges. The merge needs twice the live records' size free. The log keeps its last 16 to 32 MiB until later writes replace them,
because dropping those sooner would cost a keeper that was briefly away a whole new copy.

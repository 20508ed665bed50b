# 2.77: a dead spare keeps a ledger down

**Found by** a model testing the operator's tools.

**How it showed.** The spare was dead, a keeper had lost its disk, and the other two members restarted. Nothing was served for the 45 s that it watched.

**Cause.** `spares::awaited` waits for every spare whenever either keeper cannot vouch for the home's disk.

**No safe fix is possible.** Call the home H, its keepers A and B, and the spare S. Take two runs.

1. S is never used. It dies, A loses its disk, and H and B restart.
2. B dies, and so does H's process. H is rebuilt on another machine, and S takes B's place. H and S acknowledge a revocation. Then S dies, A loses its disk, and H and B are started from their first folders.

The three that run have the same disks and the same memory in both, and S is silent in both. Serving in the first is serving in the second, where it revives a ticket though S's disk has the revocation.

| Other evidence | Why not |
|---|---|
| The home's count of writes in `/dev/shm`, or its witness | The first machine has not rebooted, and its folder is untouched. |
| Record the spare's use on both keepers first | The keeper that is replaced is the one that is dead. |
| Serve with every grant closed | It drops acknowledged writes with nobody asked. That is what a force is for. |

This was argued on paper. The simulation's `only_the_spare_remembers` loses a write in such a run if the wait is taken out. The expected failure, `grano-known-issues/examples/case/cases/dead_spare_blocks_recovery.rs`, stays as a record of the limit.

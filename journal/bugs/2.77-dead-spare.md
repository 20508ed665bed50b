# 2.77: a dead spare keeps a ledger down

**Found by** a model testing the operator's tools.

**How it showed.** The spare was dead, a keeper had lost its disk, and the other two members restarted. Nothing was served for the 45 s that it watched.

**Cause.** `spares::awaited` waits for every spare whenever either keeper cannot vouch for the home's disk.

**It is open.** Its expected failure is `grano-known-issues/scripts/dead_spare_blocks_recovery.py`. That guards against an old disk beside a former keeper, so a fix needs other proof that the disk is current.

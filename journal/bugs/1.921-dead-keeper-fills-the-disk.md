# 1.921: beside a dead keeper, outdated records filled the home's disk

**Found by** a model testing storage under faults.

**How it showed.** Overwrites of 1 MiB filled 1.5 GB in 50 s, and the ledger stopped.

**Cause.** The log was kept for 256 to 512 MiB, also for a member that needed a full copy anyway, and so sank to tables that no ordinary merge reached. The merge of all tables waited for the writes to calm down.

**Fix.** See [the design](../bounding-the-disk.md). The log waits for nobody who needs a copy, and all tables are merged as soon as half of them is outdated.

**Tests.** `overwrites_beside_a_dead_keeper_leave_no_pile`.

**Cost.** The design has the figures.

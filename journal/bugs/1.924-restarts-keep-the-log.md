# 1.924: a node that restarted often never compacted its log

**Found by** a model testing storage under faults.

**How it showed.** 30 runs of 12 MiB left 365 MiB for a file of 1 MiB.

**Cause.** A run's first compaction only set a mark.

**Fix.** A run starts with its mark one span before the end of the log.

**Tests.** `short_runs_compact_their_log_too`.

**Cost.** None.

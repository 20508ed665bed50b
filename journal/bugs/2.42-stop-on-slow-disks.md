# 2.42 With syncs of a second, a stop leaves tickets down for over 15 s

**Found by** a model testing the operator's tools.

**How it showed.** In a rolling restart with syncs of 1 s on all three nodes, opens failed because no node served their host. At 0.8 s that happened in one run of seven. 0.2.0 is no better.

**Cause.** Work stops first, and the hand-over then takes about 18 syncs, one after another: 5.8 s at 0.3 s each.

**Open.** At 1.5 s a sync, 12.7 s pass between the end of one leadership and the start of the next. Leaving out the two syncs that only mark a vote as won would save about 3 s.
That would only move the limit, and changes what Raft is told is on the disk, so it was not built. Nothing is lost, and the opens fail as not delivered.

**Test.** The expected failure `stop_on_slow_disks.py`.

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

# 10.17: a home that was short of CPU gave up a ledger whose keepers still followed it

**Found by** a model that ran the real-time tests twenty times each on a busy machine. `hotspot` failed once, with 154 broken references, and the reasons were not kept.

**How it showed.** With 70 spinning processes put on one node's core for 5 to 20 s at a time, one run in eight broke 39 references. That node's leadership had ended with "it cannot reach the other members",
though no keeper had taken over. Runs with 25 such processes, or eight copies on the same four cores, broke none. That the first failure had this cause is likely, and not shown.

**Cause.** A heartbeat was dropped after 1.5 s, so that the next leaves before its follower looks for a new leader. On that node the answers took 1.5 to 7 s. None counted, not even those that would have given a second of lease,
and 8 s after the last lease the home gave up.

**Fix.** The next heartbeat leaves as before, but the answer to the last still counts, for 8 s. The lease still runs from the sending, so none is longer.
A lease that is over when it comes only puts off giving up, and does so for at most 8 s after the last one that could be used.

**Not taken.** A longer timeout would have left the followers without a heartbeat for nearly the 3 s after which they stand. Counting late answers without that last bound left callers waiting for ever at a round trip of 4 s.

**Cost.** While the keepers answer, but always later than 2.5 s, calls through tickets wait for up to 16 s before they fail, where it was 8 s.

**What is left.** A home that gets no heartbeat out for 5.6 s is still taken over, as if it had been paused. See [10.2](bug-10.2-collapse.md).

**Tests.** `a_home_whose_heartbeats_are_answered_late_keeps_its_leadership` and `a_home_whose_leases_all_come_too_late_gives_up`, in `grano-ledger/src/sim/slow.rs`. The first fails without the fix, and the second without its bound.

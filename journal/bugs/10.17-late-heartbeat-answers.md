# 10.17: a home that was short of CPU gave up a ledger whose keepers still followed it

**Found by** a model that ran the real-time tests twenty times each on a busy machine. `hotspot` failed once, with 154 broken references, and the reasons were not kept.

**How it showed.** With 70 spinning processes put on one node's core for 5 to 20 s at a time, one run in eight broke 39 references. That node's leadership had ended with "it cannot reach the other members",
though no keeper had taken over. Runs with 25 such processes, or eight copies on the same four cores, broke none. That the first failure had this cause is likely, and not shown.

**Cause.** A heartbeat was dropped after 1.5 s, so that the next leaves before its follower looks for a new leader. On that node the answers took 1.5 to 7 s. None counted, not even those that would have given a second of lease,
and 8 s after the last lease the home gave up.

**Fix.** The next heartbeat leaves as before, but the answer to the last still counts, for 8 s. The lease still runs from the sending, so none is longer.
A lease that is over when it comes only puts off giving up, and does so for at most 8 s after the last one that could be used.

**Revocation's waits are unchanged.** A lease ends 2.5 s after a heartbeat that a majority acknowledged was sent, however late the answer, so it still ends before any successor begins. The node keeps that time even if it is past (`on_the_clock_of`).
Each wait counts 8 s from it, and none from the end of the leadership:

| Wait | At the old leader | At its successor |
|---|---|---|
| Lent gates, also at a deposed home | Renewed until the lease's end plus 8 s (`long_lapse`) | A link's lease plus 8 s from its beginning (`old_loans_end`) |
| A removed peer at a keeper | Starts no method after that same time (`has_outstayed`) | 8 s from its beginning (`keeping_ends`) |
| What such a peer had sent | Dropped by that time, unless a serving member renews its stay | 18.4 s from its beginning or the last renewal (`stays_end`) |

Calls through tickets need a lease that is in force, as before. The 16 s is only how long they can wait.

**Not taken.** A longer timeout would have left the followers without a heartbeat for nearly the 3 s after which they stand. Counting late answers without that last bound left callers waiting for ever at a round trip of 4 s.

**Cost.** While the keepers answer, but always later than 2.5 s, calls through tickets wait for up to 16 s before they fail, where it was 8 s.

**What is left.** A node that is left about a hundredth of its core for 14 to 18 s, under a load that was sized for more, still loses its ledger, and once lost a link. With 75 spinning processes for that long, `hotspot` broke references in
3 runs of 18 with the fix, and in 1 of 6 without. So that test can still fail on such a machine, and these runs show no gain at that extreme. Nothing more was tried: see [10.2](10.2-collapse.md).

**Tests.** `a_home_whose_heartbeats_are_answered_late_keeps_its_leadership` and `a_home_whose_leases_all_come_too_late_gives_up`, in `grano-ledger/src/sim/slow.rs`. The first fails without the fix, and the second without its bound.

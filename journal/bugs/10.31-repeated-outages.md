# 10.31: repeated outages of 4 s break quiet links

**Found by** a model running the audit and the simulator.

**How it showed.** Four outages of 4 s, 4 s apart and with 10% loss, broke 9 of 1,000 simulated links that had a one-way delay of 300 ms. In the audit such an outage also cost a starved home its ledger.

**Cause.** We blamed the short gaps. But 7 of the 9 links broke in a single outage. A healthy lease can be 3.75 s and a round trip old, so an outage leaves a second for repairs. The ledger's loss is not traced.

| Tried | Broken, of 1,000 |
|---|---|
| Probes that carry all the small batches | 8 |
| Probes every 250 ms, however long the path | 6 |
| Keeping the lease under 1.9 s old for a lease after it was 4.4 s old | 5 |
| The same for six leases after it was 4 s old (chosen) | 2, and 0 if links have run for up to 147 s first |
| The same always | 0, but every idle link would pay |

**Since then** a path whose quickest echo took over 250 ms is kept fresh from the start, and one lost heartbeat on a shorter path [no longer counts](../packets-by-cause.md). Of the expected failure's 5,000 links, 5 still break: seeds 1033, 2278, 2748, 3387 and 4740.
The old rule was not run again, so no gain is shown. Probing every 250 ms as well has not been tried.

**Cost.** A quiet link that has had an outage or two late echoes within a minute, or whose round trip is over 250 ms, asks for an echo every 1.9 s or sooner.

**Test.** `a_link_that_has_had_trouble_keeps_time_in_hand_for_repairs`.

**The rest is open.** Its expected failure is `grano-known-issues/examples/case/cases/outages_break_quiet_link.rs`. [The audit, short of cores](../audit-short-of-cores.md) has earlier tries.

# 8.4 Tenants moved back and forth, or never back

**Found by** a model reading the code, and one testing the ledger.

**How it showed.** A home with syncs of 1.5 s was handed its group nine times in two minutes. A home 40 ms from its keepers did not get it under 200 writes a second.

**Cause.** The first was [8.3](8.3-slow-election.md): a keeper stood before the home had saved its vote. In the second, a successor had to be within eight entries of the end, which a far one never is.

**Fix.** A successor may also be in step, which goes by time. The leader then stops writing, and waits until the successor has the whole log. A back-off after a failed hand-over was not needed once elections ended.

**Cost.** Nobody serves while the successor fetches the last entries, which are at most about 2.5 s old.

**Tests.** `grano-ledger/src/sim/sluggish.rs`: `a_slow_home_takes_its_group_back_once` and `a_far_home_takes_its_group_back_under_steady_writes`.

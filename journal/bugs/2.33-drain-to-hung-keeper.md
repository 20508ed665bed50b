# 2.33 A drain picks a keeper whose disk hangs

**Found by** a model testing the operator's tools.

**How it showed.** With one keeper's disk hung and the ledger idle, `drain` failed and tickets were down for 25 s. With 800 ms syncs on every node, each of seven drains failed, yet moved the tenants away and back.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| An idle member has no write by which to notice its disk, so it offers to serve. A keeper handed back to such a home too. | A member that serves first logs an empty write, and hands over only to one that has synced it. |
| The drain gave up after 2 s, and a stop after 3 s, though the hand-over went on. | Once a successor has answered, a drain has 15 s to hand over and 15 s for it to serve. A stop has 10 s. |
| A follower that was syncing the new leader's first entry had heard from nobody for 3 s, and stood against it. | A member does not stand while its log is unsynced. |

The third showed only in the test of the second, where it tripled the hand-over. A request to prove the disk would have spared the log entry, but would have changed the protocol.

**Cost.** A planned hand-over takes one more sync and round trip. A drain or a stop that cannot succeed can take those longer times to say so.

**Tests.** In `grano-ledger/src/sim/sluggish.rs`: `a_drain_passes_over_an_idle_keeper_whose_disk_hangs`, `a_keeper_does_not_hand_back_to_an_idle_home_whose_disk_hangs` and `a_drain_waits_for_a_hand_over_on_slow_disks`.

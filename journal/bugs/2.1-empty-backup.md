# A node that had not caught up gave an empty backup

**Found by** a model using the product.

**How it showed.** An emptied home that was waiting for a keeper wrote a backup with no tenants, and exited with 0.

**Cause.** A backup copied whatever the store held.

**Fix.** It waits up to 5 s until a leader has shown that the node has every write from before the backup began, and otherwise fails. The cost: a node gives no backup while any ledger that it is in has no leader. A tester of this fix found that a keeper 150 ms away still missed writes, because it dated the leader's word from its arrival. The leader now echoes a time from the keeper's own clock.

**Test.** `grano-ledger/src/sim/outages.rs`, `a_far_keeper_takes_itself_for_current_only_with_every_write_from_before`, and `grano/tests/durable/keepers.rs`, `a_member_that_may_lack_writes_is_not_in_step_and_gives_no_backup`.

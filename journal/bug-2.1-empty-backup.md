# A node that had not caught up gave an empty backup

**Found by** a model using the product.

**How it showed.** An emptied home that was waiting for a keeper wrote a backup with no tenants, and exited with 0.

**Cause.** A backup copied whatever the store held.

**Fix.** It waits up to 5 s until a leader has shown that the node has every write from before the backup began, and otherwise fails. The cost: a node gives no backup while any ledger that it is in has no leader.

**Test.** `grano/tests/durable/keepers.rs`, `a_member_that_may_lack_writes_is_not_in_step_and_gives_no_backup`.

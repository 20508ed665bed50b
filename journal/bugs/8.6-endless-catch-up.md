# A wiped home never caught up under steady writes

**Found by** a model testing under stress.

**How it showed.** Each full copy was followed by another.

**Cause.** A copy outlasted two compactions, which dropped the entries that follow it.

**Fix.** Compaction waits while a copy is being sent. The log grows meanwhile by the copy's time multiplied by the rate of writes.

**Test.** `grano-ledger/src/sim/outages.rs`, `a_wiped_home_catches_up_though_a_copy_outlasts_many_compactions`.

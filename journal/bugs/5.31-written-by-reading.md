# 5.31 Older code destroyed a value merely by reading it

**Found by** a model testing the fix of [5.20](5.20-migrated-time.md), which caused it. It was in no release.

**How it showed.** Version 1 read version 2's `PlanId(7)` as its default limits, 100 and 10. One read rewrote the record.

**Cause.** Two values gained for one lost were taken for made up, and so saved at once.

**Fix.** Only the present time counts, which is what that rule was for (`state/clock.rs`). Where the reader is a catch-all, as the finder's was, [5.26](5.26-catch-all.md) keeps the value through a change too.

The test of 5.20 used 1 and 2 for its clock. It now starts at the real time.

**Test.** `fidelity/rollbacks.rs`: `older_code_that_reads_a_value_loosely_does_not_write_it_by_reading`.

# 2.49 A new cluster's first start said that disks were lost

**Found by** a model following the tutorial on a busy machine.

**How it showed.** In 13 of 30 new clusters the log said "too many members lost their disks: restore a backup, or force". Each then became ready by itself.

**Cause.** The last member to join had the other keeper's report from before the founding, and the home's from after its first write. Together those look like one member that vouches and two that are empty.

**Fix.** A member says so only once that has been its verdict for 3 s, in which it asks the others again. Until then it is `starting`. What it may do is unchanged.
Dropping the old reports instead was rejected: a force takes a member with no report for one that is gone.

**Test.** `a_member_that_is_slow_while_its_group_is_founded_does_not_say_that_disks_are_lost`, in `grano-ledger/src/sim/histories.rs`.

**Cost.** A real loss is named 3 s later.

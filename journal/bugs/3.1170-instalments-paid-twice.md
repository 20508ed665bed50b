# 3.1170: instalments that are set by the date are paid twice after a restore

**Found by** a model testing posts and moves, as it tried the fix of 3.901.

**How it showed.** Three instalments each set the next with `.at(SystemTime::now() + wait)`. After a restore only the first was listed, and the payee got the others again.

**Cause.** An alarm that rings again keeps the earliest time at which its children could have rung in the lost history. A date was taken as fixed, so a child that was dated from the clock seemed to lie after the restore.

**Fix.** A date counts as a wait from now, as `.after` does.

**Test.** `instalments_that_are_set_by_the_date_are_listed_and_not_paid_again`.

**Cost.** Payments on truly fixed dates are listed too, for as long after the restore as the backup was old.

**Still open.** The second run may work out a longer wait than the first did, as when the first rang on the last day of a month and the second in the middle. No bound on times can see that, short of listing the whole chain for ever.
The payee would have to know the chain again, as it does [a keyed call's](../posts-after-a-restore.md). `longer_wait_pays_twice.rs` shows it.

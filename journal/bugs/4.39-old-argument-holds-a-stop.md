# 4.39 A long poll that had once been an argument held up every stop

**Found by** a model testing the fix of [4.30](4.30-stop-breaks-an-argument.md), which caused it.

**How it showed.** `board.oneway().show(feed.next())` had run long ago, and the board kept the promise. A stop then served no ticket for 40 s, and a drain took ten minutes.

**Cause.** Such an argument counted until it settled.

**Fix.** It counts for 10 s from its send.

**Test.** `an_old_argument_that_has_yet_to_settle_holds_up_no_stop`.

**Cost.** An argument whose answer takes longer still breaks with its sender.

# 14.6: the clients took an error for a stream's end, and skipped unsendable items

**Found by** two models, one testing against public reports and one testing the clients.

**How it showed.** After `wait_for` had timed out once, Python's `items` said that a live log had ended. Both languages' did so after any error. `me.stream([1, new Date(), 3])` gave an error once, and then 3 and a clean end.

**Cause.** `items` was a generator, which is done after any exception. A maker counted an item before it was encoded, and never heard that this had failed.

**Fix.** `items` is a class that keeps how it stopped. Python's keeps a cancelled call, whose answer may yet bring items. A maker answers its call itself, and a failure to do so is its final error. The core now refuses an answer of over 64 MiB at once, so that counts too.
An answer also carries its error's kind, so a second reader gets `Invalid`, as the manual says.

**Tests.** "An item that cannot be sent is the final error", in both languages, and `test_a_wait_that_is_cancelled_at_any_moment_loses_nothing`.

# 4.37 A stop or a move dropped a one-way message that a facet had passed on to a promise

**Found by** a model testing the fix of [4.28](4.28-forwarded-send-waits-like-a-call.md).

**How it showed.** A one-way `pay` saved a debit and returned `shop.till().credit()`. If `till` took 7 s in a stop, or 16 s in a move, the credit never ran.

**Cause.** Such a call was treated as its message in an object's queue, but not on a promise.

**Fix.** It counts there too.

**Test.** `a_send_that_a_facet_has_passed_on_to_a_promise_outlasts_its_answer`. Its shop is on the same node. The tester also saw a stop wait for a remote shop, and then not redeem the hand-off of a third node's till. That has not been run again.

# 4.28 A stop dropped a one-way message that a facet had passed on as a call

**Found by** a model testing the core library.

**How it showed.** A one-way `put` went through `fn put(&self) -> Reply { self.0.put() }` to a document on the same node, which was busy for 7 s. A stop dropped it after 4 s, and a move after 10.

**Cause.** Quotas treat such a call as the message that it stands for. A stop saw a call with a caller, who would hear of its loss.

**Fix.** A queued call that a one-way message's method has made is waited for as that message would be.

**Test.** `a_send_that_a_facet_has_passed_on_as_a_call_outlasts_a_long_method`.

**Cost.** A stop or a move can wait 40 s for such a call, though its method may be there to hear that it failed.

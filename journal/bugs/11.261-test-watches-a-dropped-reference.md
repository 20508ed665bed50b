# 11.261: a test watched a reference that it had dropped

**Found by** CI at 86b401ae, in one full run of three. Python's `test_a_ticket_and_a_holder_can_both_narrow` waited 120 s in `await grano.broken(grano.expires_in(doc, 0.2))`.

**The cause,** by reading, is the test's. A watch does not hold its reference, as `broken` says, and Python dropped this one at once. Its release waits a few ticks, and so raced with the expiry. Once an export is released, its host has nothing to tell.

The Python and JavaScript tests now keep the reference in a variable, with the same expiry and assertion. The manual of the clients says to do so.

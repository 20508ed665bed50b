# 11.55: a client accepted a message after its lease had run out

**Found by** a model trying to break the clients' fixes.

**How it showed.** A script blocked for 12 s, sent one way, and closed a pass of the event loop later. Nothing raised, and the message was lost.

**Cause.** Only a turn looked at the leases. So the send was accepted, and the break counted as one from before the close.

**Fix.** A send first does a tick that is overdue, and so fails as `NotDelivered`. One that was accepted before the block is still reported only by `flush`, or by a `close` that comes at once.

**Test.** `test_a_send_and_a_close_fail_after_a_block_of_a_lease`.

# 4.23 An open and a flush waited for each other

**Found by** a model testing the fixes of stops and moves.

**How it showed.** A subscriber with a backlog opened the tenant's ticket inside its method, and the home was drained, undrained and drained again. Nothing ran for 599 s, and 256 of 412 messages were dropped.

**Cause.** The first fix of [4.14](4.14-second-stay.md) made the open wait until the old messages had started, and those were behind the method.

**Fix.** That of 4.14. Nothing waits for the old messages now. Letting the open fail again would have cost 15 s for each message, and lost the same tail.

**Test.** `a_receiver_reaches_a_peer_that_is_back_and_only_the_old_references_break`.

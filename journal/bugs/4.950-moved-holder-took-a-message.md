# 4.950: a holder who had just moved away accepted a message on a reference that was following

**Found by** a model that saw a test fail now and then.

**How it showed.** `two_that_send_to_each_other_can_move_at_once` failed one run in five. The sender's very last message was accepted, and never started.

**Cause.** By reading: its host had moved a moment before its sender, so the reference led to a promise. A leaving tenant's promises refused one-way messages from its cut until its move was over, and then took them again. A peer that has left shows no pass.

**Fix.** The promises of a peer that has moved away take none.

**Test.** That test, which draws a new seed at each run.

**Cost.** One more flag is read for each one-way message on a promise.

# 11.75: a one-way message that fitted no method vanished

**Found by** a model running programs for 0.4 on 0.5.0.

**How it showed.** A JavaScript listener that declared too few parameters got none of 300 messages, and their sender's `flush` succeeded.

**Cause.** The host refused each as `Invalid`, to a caller that was not there.

**Fix.** The host names it in a Lost frame, so its sender [counts it](../senders-count-starts.md), and her next `flush` fails with the host's reason. The host logs it and counts it too.
The reference does not break: a newer sender may have notices that an older listener lacks, and the rest should still arrive.

**Tests.** `a_message_that_fits_no_method_fails_the_next_flush_and_no_other` in `api/one_way.rs`, `a_flush_does_not_pass_word_of_a_loss` in the simulator, and one in each client.

# 10.812: a call that had been set aside started though it was given up

**Found by** reading, beside [10.810](10.810-cancelled-call-starts.md). 0.5.0 has the same code, and it needs no second worker.

**How it showed.** A call waited for a ledger's lease, with another piped on it. Its caller gave up. The host declined the piped call and said that the first had timed out, and then ran it once the lease was back.

**Cause.** Finish turns a cancelled row into one that is given up, and a link that cleared a call again looked only for the first.

**Fix.** It drops both.

**Test.** `nor_does_one_that_is_given_up_with_a_message_piped_on_it`.

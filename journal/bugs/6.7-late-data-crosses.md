# 6.7: later data crossed a closed gate

**Found by** a model reviewing held gates, and another testing OCapN clients.

**How it showed.** A holder read the error with which a promise was broken after her revocation. A call that had used up its one-time invitation went on hearing through another share that was revoked later. An OCapN viewer got the text that a promise resolved to a second after her revocation.

**Cause.** A promise's copy raced "settled" against "closed", and preferred the first. One flag said that a call had closed *a* gate. The OCapN bridge boxes data as an object, and unboxed it without looking at the gates on the box.

**Fix.** One judge sees every late result, and a call is excused only from the gates that it closed itself. [late-results.md](../late-results.md) has what failed on the way. The bridge checks the box before it opens it.

**Tests.** `a_promises_error_does_not_cross_a_closed_gate` and `closing_one_gate_excuses_no_other` in `crates/grano/tests/sharing/late_replies.rs`, and `a_promise_brings_no_data_through_a_closed_gate` in `grano-ocapn/tests/membranes.rs`. The simulator's long polls stamp each piece of news with whether it was made too late.

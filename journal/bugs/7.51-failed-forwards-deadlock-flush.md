# 7.51: forwards whose methods failed left two facets waiting for each other

**Found by** a model trying to break the first fix of [7.40](7.40-forward-on-failed-promise.md), which no release has.

**How it showed.** Two folders linked to each other, and a one-way message crossed that link twice. Its method ran and returned an error. The sender's `flush` then never returned, and her later forwards were held for ever.

**Cause.** That fix took `Failed` to prove nothing, and flushed the route. A facet answers a flush only once all of that sender's forwards are confirmed, so in a ring each flush waited for the next. Answers used to end such a ring.

**Fix.** The answer decides again, with no guess. The host that starts a forwarded one-way message answers with an empty success, whatever its method returns, since nobody reads the result. Every error is then a loss, and the extra flush is gone.
That happens inside any share's exit, so a withheld answer still counts as a loss. A facet whose forward is dropped says `OutcomeUnknown`, which is not turned into a success.

**Rejected.** A "started" mark on errors would have to cross every wire and client.

**Cost.** One allocation for each forwarded one-way message. Its result no longer travels back.

**Test.** `forwards_whose_methods_fail_leave_no_flush_waiting_in_a_ring`.

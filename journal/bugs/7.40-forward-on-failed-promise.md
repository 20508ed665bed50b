# 7.40: a one-way forward on a promise that failed vanished

**Found by** a model testing the core under load.

**How it showed.** A facet forwarded a one-way message with `self.folder.get(i).forward().append(..)`, and `get` returned an error. The message never started, the sender's `flush` succeeded, and her next call passed the gap. It took no load and no fault. A dropped `Resolver` did the same.

**Cause.** The facet guessed from an error's kind whether the message had started. It took `Failed` and `Cancelled` for the method's own answer unless the route had broken, but a promise fails its waiting messages before it breaks.

**Fix.** Only a success shows a start. A method that starts answers such a forward with a success, whatever it returns, so every error is a loss. [7.41](7.41-panic-drops-forward.md) and [7.42](7.42-flush-after-revoked-chain.md) have the same root.

**What failed.** The finder's fix, a better guess, left 7.42. Flushing the route after a `Failed`, to learn what that meant, caused [7.51](7.51-failed-forwards-deadlock-flush.md). This fix alone made a one-way method's ordinary call for a missing document break its tenant's reference to the facet, so it needs [7.49](7.49-call-breaks-facet-reference.md)'s.

**Cost.** If a forward has started and a revocation then withholds its answer, the sender's reference breaks although nothing was lost. So the error now says "may have been lost".

**Tests.** `a_forward_on_the_promise_of_a_call_that_fails_is_lost` and `a_forward_on_a_promise_that_is_abandoned_is_lost`. `a_forward_whose_method_fails_is_not_lost` guards the other side.

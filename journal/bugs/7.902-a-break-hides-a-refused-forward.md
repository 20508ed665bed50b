# 7.902: a break hides a refused forward

**Found by** a model comparing the guarantees with 0.5.0's, and shown by one testing the clients.

**How it showed.** A facet's target refused Alice's call as `Invalid`, and ran her next. Her reference then broke, and both gave `OutcomeUnknown`. From the second's effect she would conclude that the first had run.

**Cause.** To narrow [9.43](9.43-refused-forward-holds-others.md), a target's `Invalid` had been counted as the facet's own failure, which holds nothing. The guarantee was reworded to fit.

**Fix.** `Invalid` holds her later forwards again until she has heard, and the guarantee has its old words. A first form refused her calls once they had kept others waiting for 0.2 s. That failed a sound call behind a mistaken one, so it was taken out: a stall is better.

**Tests.** `no_forward_passes_a_refusal_that_its_caller_never_hears_of` now tries both kinds, and so do the simulator's facets. Two tests that had allowed the gap forbid it.

**Cost.** Her forwards behind an `Invalid` wait for a round trip to her. If she is silent, they hold the facet's other callers for up to a lease. So 9.43 is as wide for `Invalid` as in 0.5.0, and the test that nobody waits now covers only an overload.

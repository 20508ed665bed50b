# 7.46: a call ran after a refused forward, unknown to its caller

**Found by** a model testing the core under load.

**How it showed.** Packets to a caller were dropped. She made two calls through a facet, whose target refused the first. The second ran, and both gave `OutcomeUnknown`.

**Cause.** Nothing held a caller's later forwards until she had heard of the refusal.

**Fix.** The target's node knows her as a party, by her [mandate](../mandates.md), and holds them until the facet says that she has heard. If she never does, they are dropped with her session.

**Rejected.** Refusing the forwards behind a refused one would let a bad call fail good ones with no fault. Forwarding each call only when the last has started would take a round trip for each.

**Cost.** A silent caller with a refused forward can hold up the facet's tenant at that target for a lease.

**Tests.** `no_forward_passes_a_refusal_that_its_caller_never_hears_of`, `forwards_behind_a_refusal_go_on_in_order_once_it_is_heard`, and the simulator's rule `ForwardAwaitsRefusal`.

# 7.49: a plain call broke its tenant's reference to a whole facet

**Found by** a model testing the core under load.

**How it showed.** A one-way message's method called another node's facet, whose target's node was dead. The call failed, as it should, but the tenant's reference to the facet broke too. A forward that was merely `Invalid` did the same.

**Cause.** On the wire, a forwarded one-way message and a call by such a message's method were both `Behalf::OneWay`. The facet took both for messages whose loss nobody would hear of.

**Fix.** A forwarded one-way message is `Stake::ForwardedSend` at every hop. A method's own call goes as `Behalf::Method`, and its method gets the error.

**Cost.** A new value in protocol 7.

**Tests.** `a_one_way_method_s_call_breaks_no_facet_by_being_invalid`. `a_one_way_method_s_call_breaks_no_facet_by_a_failed_promise` guards against what [7.40](7.40-forward-on-failed-promise.md)'s fix alone would cause.

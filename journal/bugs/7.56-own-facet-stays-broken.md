# 7.56: after one lost forward, a tenant's sends to its own facet vanished for good

**Found by** a model checking clients' records against the promises.

**How it showed.** Carol's saved object sent one way to her own facet, which forwarded to Dave's log. Dave's node crashed, which lost one message. From then on 25 of 25 sends were accepted and dropped, though each loaded the facet anew.

**Cause.** A peer's own reference is the object itself, so [its loss is final](../lost-forwards.md), and every load gave that same reference. The refusal came only when a message was queued, which for a saved method is after its save, where nobody hears it.

**Fix.** A saved method's send on such a reference fails at once. A load, a saved reference, an open and any call that returns the facet give a successor. That is held as a neighbour's reference is, so the next loss breaks it, and it is replaced in turn.

**Rejected.** Holding every own reference so from the start. Each load would be a reference of its own, and a flush on one would pass the sends on another.

**Not changed.** A copy from before the loss goes on refusing one-way messages, with an error that says what to do. That is [7.57](7.57-own-facet-does-not-break.md).

**Test.** `a_tenant_that_fetches_its_own_facet_again_outlasts_each_lost_forward`.

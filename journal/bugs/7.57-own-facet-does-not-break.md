# 7.57: a tenant's reference to its own facet does not break at a lost forward

**Found by** a model checking clients' records against the promises.

**How it showed.** A tenant got one of its own facets as a call's result. A one-way forward was lost, since its target had been revoked. Later sends gave `Invalid`, calls went on, and `broken()` never completed. Any other holder's reference breaks.

**Cause.** A peer's own reference was the object itself. Only one that was fetched after a loss could break (7.56).

**Fix.** A facet that its own peer gets as a result, by a load or an open, or back from another peer, is held as an import is. All such fetches share one reference until it breaks, so a flush on one covers the others.

**Cost.** Calls on that reference fail too after a loss, until the facet is fetched again. A flush on the reference that the facet was made with no longer covers sends on a fetched one.

**A part is open.** The reference that the facet was made with is still the object itself, and so is one that comes inside other data from its own peer, or back from another node behind messages. Breaking the first would leave a program no way to reach or mend its own object, so that was not built.

**Test.** `a_peer_s_own_facet_breaks_at_a_loss_if_it_was_fetched_or_passed_back`.

## Fixed in 0.6.0

That reference refuses a one-way message to a forwarding method, as `Invalid`. Its other methods take them as before. A running method may hold the servant, so the names of those methods are kept beside the object.
`create` now returns a fetched reference, as `load` does. So does a promise, since messages may have been accepted on it before anybody knew that it leads to a facet.

**Rejected.** Refusing every one-way message to a facet would break programs that only send it a new target.

**Not covered.** A saved method's call on that reference whose reply is dropped becomes one-way only as it leaves. Its loss is counted, and breaks nothing.

**Tests.** `the_reference_that_a_facet_was_made_with_refuses_only_one_way_messages_that_would_be_forwarded` and `a_promise_that_resolves_to_a_peer_s_own_facet_breaks_at_a_loss`.

## A saved method's dropped reply

The next message passed the lost one. It cannot be refused when it is made, since its reply has yet to be dropped, and breaking the reference would leave no way to mend the facet. Sending it on a fetched reference does not help: the next fetch is a new one.

**Fix.** The trail of that reference already refused forwards after a loss, and was merely forgotten once it was empty. It is now kept, as any other holder's is. So the reference forwards nothing more and its flush fails, while its other methods go on. The error says to fetch the facet again.

**Test.** `nothing_passes_a_saved_method_s_lost_forward_on_the_reference_that_its_facet_was_made_with`.

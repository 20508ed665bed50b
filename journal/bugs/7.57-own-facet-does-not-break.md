# 7.57: a tenant's reference to its own facet does not break at a lost forward

**Found by** a model checking clients' records against the promises.

**How it showed.** A tenant got one of its own facets as a call's result. A one-way forward was lost, since its target had been revoked. Later sends gave `Invalid`, calls went on, and `broken()` never completed. Any other holder's reference breaks.

**Cause.** A peer's own reference was the object itself. Only one that was fetched after a loss could break (7.56).

**Fix.** A facet that its own peer gets as a result, by a load or an open, or back from another peer, is held as an import is. All such fetches share one reference until it breaks, so a flush on one covers the others.

**Cost.** Calls on that reference fail too after a loss, until the facet is fetched again. A flush on the reference that the facet was made with no longer covers sends on a fetched one.

**A part is open.** The reference that the facet was made with is still the object itself, and so is one that comes inside other data from its own peer, or back from another node behind messages. Breaking the first would leave a program no way to reach or mend its own object, so that was not built. Its expected failure is `grano-known-issues/examples/case/cases/own_facet_does_not_break.rs`.

**Test.** `a_peer_s_own_facet_breaks_at_a_loss_if_it_was_fetched_or_passed_back`.

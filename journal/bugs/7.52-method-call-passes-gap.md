# 7.52: a one-way method's call passed its own earlier message, behind two facets

**Found by** a model trying to break the first fix of [7.49](7.49-call-breaks-facet-reference.md).

**How it showed.** A one-way message's method sent line 1 one-way to a facet of a facet on another node, and then line 2 as a call. Line 2 ran first, or although line 1 was lost.

**Cause.** The forward of such a call did not take its caller's trail along, so the next facet on that node knew of nothing to wait for. From another node the call had counted as one-way until that fix, which hid this. From a neighbour it had always been so.
With no trail, a second facet of the same tenant also took the call for that tenant's own, and failed it for a loss that was not its caller's.

**Fix.** Every forward takes its trail along. This one is also marked as a forward (`Stake::ForwardedPassedOn`).

**Cost.** None known.

**Tests.** `a_one_way_method_s_call_passes_no_loss_behind_two_facets` and `a_peer_s_own_lost_forward_fails_no_call_of_another_s_one_way_method`.

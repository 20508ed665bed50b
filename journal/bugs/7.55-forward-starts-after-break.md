# 7.55: a forward started after its caller had got `OutcomeUnknown`

**Found by** a model comparing the manual's pages.

**How it showed.** Alice's call through a facet waited at a busy document. Her link broke, and she got `OutcomeUnknown`, which says that the call will not start from then on. It started 50 s later. Sent directly, it never did.

**Cause.** A forward outlasted its caller's session on purpose. Its target's node did not know of that session, so it could not drop all her forwards in one step, and [dropping some left gaps](../forwards.md).

**Fix.** Each forward starts under its caller's [mandate](../mandates.md), which ends with her link's lease and is lent to the target's node. A break that is quicker than the lease is told only once that node has confirmed it.

**Tests.** `forwards_at_breaks::` over seven placings of one or two facets, and the simulator's rules `ForwardEndsWithSession` and `BreakAwaitsForwards`.

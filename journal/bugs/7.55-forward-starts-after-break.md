# 7.55: a forward starts after its caller has got `OutcomeUnknown`

**Found by** a model comparing the manual's pages.

**How it showed.** Alice's call through a facet waited at a busy document. Her link broke, and she got `OutcomeUnknown`, which says that the call will not start from then on. It started 50 s later. Sent directly, it never did.

**Cause.** A forward outlasts its caller's session on purpose. Its target's node does not know of that session, so it could not drop all her forwards in one step, and [dropping some left gaps](../forwards.md).

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/forward_starts_after_break.rs`. No fix was built.
Her session could be lent to the target's node as a gate. But a held gate outlasts its maker's silence by a lease, so she would have to wait a lease more for each facet before she is told, and she does not know how many there are.

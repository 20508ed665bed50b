# 9.36: a target's call to its facet waits behind the forwards that wait for it

**Found by** a model reading the journal.

**How it showed.** Alice sent 9,000 lines through a facet to a document that she hosts. That was awaiting a call of its own to the facet. Neither had moved after ten minutes. With 1,000 lines both finish.

**Cause.** Once 1 MiB of her forwards is unanswered, the facet holds all her later messages, and the document's call is one of them. A third object on the facet's node meets the same.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/call_back_waits_behind_forwards.rs`. No fix was built.
The facet cannot tell this from a target that is merely stuck, and may not even have received the call. Refusing after a wait would lose a slow target's one-way messages, and letting more go would end the bound on memory.

# 7.64: a removed tenant's forwards start after its break

**Found by** a model testing the promises on real nodes.

**How it showed.** Alice sent 200 messages through a neighbour's facet to another node, and was removed. Her reference broke at once, and 198 of them started later.

**Cause.** A neighbour has no session, and so no [mandate](../mandates.md). Her break waits only for messages that are on their way, which a message stopped being when the facet's method returned.

**Fix.** Its forward stays on its way until it is answered. If she is removed first, it stays so until a flush shows that it has started, since its answer may take for ever.

**Cost.** Each forward of a neighbour's listens for her removal. That was not measured.

**Test.** `no_forward_starts_once_its_caller_has_heard_of_her_removal_or_the_facets`.

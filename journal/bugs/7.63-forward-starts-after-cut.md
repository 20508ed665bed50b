# 7.63: a forward starts after its caller has heard of the facet's stop or move

**Found by** a model checking clients' records against the promises.

**How it showed.** Alice's call waited at a facet's busy target on another node. The facet's node stopped, and her next call failed as `NotDelivered`. Her first then started.

**Cause.** A session's break waits for its forwards ([mandates](../mandates.md)). But a call that fails at the cut, and the Gone that follows a cut, both show a break sooner. A ticket's gate withdraws her forwards first. A facet that was given outright has none.

**Fix.** While any forward of the session may yet start, such a call fails as `Overloaded`, and the Gone is put off.

**Rejected.** The prototype stopped telling the whole link, so the link's other senders stayed shut too. Now only that session is passed over.

**Test.** `no_forward_starts_once_its_caller_has_heard_of_the_facets_stop_or_move`.

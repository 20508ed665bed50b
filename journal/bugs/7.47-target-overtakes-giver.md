# 7.47: a facet's target overtakes whoever handed it the facet

**Found by** a model testing the core under load.

**How it showed.** Alice sent 9,000 lines through a facet, and handed it to its target. The target's line passed about 3,050 of hers.

**Cause.** `Mailbox::is_call_back` lets any message of the target pass the hold, to avoid a deadlock.

**Fix.** The target passes a hold only if the facet has not come to its node from that sender since. Otherwise it waits, and her forward is told that it is in a ring, so her next 8 MiB go on to the target. If the target has no memory for them, the forward is refused.
A giver on the facet's own node had the same bug, so passing a facet in a message within a node is now noted too.

**What failed.** Exempting only calls hung a target that sent one way and then awaited a call.

**Not changed.** The hold for a tenant's own call that found its inbox full cannot give way, and the target still passes it.

**Cost.** One lock for each facet that is passed within a node. Such a target waits up to 2 s more.

**Test.** `a_target_that_is_handed_its_facet_neither_passes_the_giver_nor_waits_for_ever`.

## The rest, fixed in 0.6.0

**How it showed.** A tenant sent six one-way messages to its own object, whose method calls a document with 3 MiB, and then handed that object to the document. With an inbox of 4 MiB, the document's call passed hers.

**Fix.** Passing any object within a node is noted if messages may be waiting for it, which an atomic read tells. If the target has been handed it since, the hold for a call gives way, and no message ahead of the target's takes another.

**Rejected.** Giving way to every call back would let a whole backlog become large calls at once. So an object that passes itself is no giver.

**Cost.** One lock when a busy object is passed within its node. The giver's backlog goes on with no limit on memory.

**Test.** `a_call_s_target_neither_passes_its_giver_nor_waits_for_ever`.

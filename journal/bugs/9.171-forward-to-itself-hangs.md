# 9.171: a facet that forwards to itself can wait for ever

**Found by** the simulator's search for [roles](../roles.md), whose folders forward to whatever was put in them. In `simulate --roles --replay 29845`, two exports outlive their world. It is one seed of 40,000, and the bug needs no role or gate.

**How it shows.** Alice makes three calls at once. The facet forwards the first to itself, and the second to another object. The third has the facet as an argument. None is ever answered. Without that argument all three are.

**Cause.** The second forward waits until the first has started, since [forwards go to one target at a time](../one-target-at-a-time.md), and her third call waits behind it. That call hands the facet to its own node, so `mailbox/handed.rs` has that node's messages wait behind it. The first forward is one of those.

**A wrong guess** was a forward that waits for a promise, which gives up after 90 s. This still hung after 120.

**Fix.** A forward to its own facet is its caller's message, which has had its turn there. So `admit_call_back` does not count it as a recipient's. A longer ring needs no such rule: the second forward waits only for the first to start at the next object.

**Test.** `it_starts_before_a_later_call_that_brings_the_facet`.

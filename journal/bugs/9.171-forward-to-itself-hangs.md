# 9.171: a facet that forwards to itself can wait for ever

**Found by** the simulator's search for [roles](../roles.md), whose folders forward to whatever was put in them. In `simulate --roles --replay 29845`, two exports outlive their world. It is one seed of 40,000, and the bug needs no role or gate.

**How it shows.** Alice makes three calls at once. The facet forwards the first to itself, and the second to another object. The third has the facet as an argument. None is ever answered. Without that argument all three are.

**Likely cause, from reading.** The second forward waits until the first has started, since [forwards go to one target at a time](../one-target-at-a-time.md), and her third call waits behind it. That call hands the facet to its own node, so `mailbox/handed.rs` has that node's messages wait behind it. The first forward is one of those.

**A wrong guess** was a forward that waits for a promise, which gives up after 90 s. This still hung after 120.

**It is open.** No fix was tried. A forward is its caller's own message, and is older than her third call, so it should not count as a recipient's.

Its expected failure is `grano-known-issues/examples/case/cases/forward_to_itself_hangs.rs`.

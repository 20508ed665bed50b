# 4.20 A stop dropped a send that waited behind an unheard refusal

**Found by** a model reading its own fix of [4.13](4.13-recipient-overtakes-in-a-move.md), and shown only in a staged test. No release has it.

**How it showed.** One of Alice's calls is refused, so her next message waits until she has heard that. She has passed the object to Bob on its own node, and his one-way message waits behind hers.
A stop in that round trip found no work to wait for, and dropped his message.

**Cause.** A stop looks at messages that have been set aside only if some wait for a lease, since the rest were all from other nodes. That stopped being true when a recipient began to wait behind such a giver.

**Fix.** Any message from this node that is set aside is counted, and looked at on each tick.

**Test.** `a_stop_waits_for_a_recipient_that_is_behind_an_unheard_refusal`, in grano-vat's `strangers`.

**Cost.** A stop waits for that giver, for up to a lease if she is silent.

# 11.11: one holder's message broke a foreign object for all

**Found by** a model that tried to break the fix of 7.6.

**How it showed.** One one-way message with the key `constructor` broke that foreign object for every holder on or through the node.

**Cause.** The message was judged only at the proxy, where the one way to stop later messages was the gate that all references share.

**Fix.** It is judged before it is queued, and fails at its sender. One that was accepted already breaks only its own way in: the promise that it waited on, or its native or OCapN session. Remembering the sender at the proxy was rejected, since nothing would have told her that her reference was dead.

The shared gate is still closed if the message was held back for a save while its target was a promise that settled meanwhile, or for a ledger's lease. Only code on the node itself can send such a message, and nothing else could stop its later ones. A relay on another node is one native peer, so its clients share the broken session. The cost: a one-way message to a foreign object is decoded twice.

**Tests.** `an_unreadable_one_way_message_is_refused_at_its_sender` and `an_unreadable_one_way_message_that_was_accepted_breaks_only_its_sender_s_reference` in `crates/grano-ocapn/src/tests/portability.rs`.

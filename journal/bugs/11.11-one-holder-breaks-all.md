# 11.11: one holder's message broke a foreign object for all

**Found by** a model that tried to break the fix of 7.6.

**How it showed.** One one-way message with the key `constructor` broke that foreign object for every holder on or through the node.

**Cause.** The message was judged only at the proxy, where the one way to stop later messages was the gate that all references share.

**Fix.** It is judged before it is queued, and fails at its sender. One that was accepted already breaks only its own way in: the promise that it waited on, or its native or OCapN session. Remembering the sender at the proxy was rejected, since nothing would have told her that her reference was dead.

A message that was held back for a save or a ledger's lease still reached the proxy unjudged. It is now judged as it is held. If its target is a promise, that keeps a copy, and breaks rather than settle on an object that cannot take it.

A relay on another node is one native peer, so its clients share the broken session. The cost: a one-way message to a foreign object is decoded twice, and one that is held on a promise is copied.

**Tests.** `an_unreadable_one_way_message_is_refused_at_its_sender` and `an_unreadable_one_way_message_that_was_accepted_breaks_only_its_sender_s_reference` in `crates/grano-ocapn/src/tests/portability.rs`.

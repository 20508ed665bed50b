# 7.27: a one-way message that a facet enlarges can be lost in silence

**The rest has since been fixed by [forwards](../forwards.md) and [duties](../duty.md).** This entry covers messages from another node or an OCapN peer. Found by a model reading the fix of [9.19](9.19-small-messages-make-large-calls.md).

**How it showed.** A facet passed each of 40 small one-way messages on as a call of 256 KiB, to a busy object. Most were refused, a later call ran, and the sender heard nothing.

**Cause.** It is what 9.19 gave back of [7.15](7.15-folder-sends-vanish.md). A call of over twice its message's length stands for that message only while its peer's inbox has room. Its refusal goes to a reply that nobody awaits.

**Fix.** When such a call is refused as overloaded, the session on which the message came is broken, as if the message itself had found the inbox full. A method knows that session after a wait too, and so do the facets on that node that it calls.
Breaking it before the call was tried [lost messages](7.32-cut-drops-good-messages.md) that would have arrived. Nothing more is queued than before, so 9.19 stays fixed.

**Cost.** The session breaks even if the method would have tried again. For an OCapN client's message to another node, that session is the endpoint's, which its other clients share.
Later messages can start before the break, if the refusal comes from another node or waits for a save, or if a first facet has already passed them to a second.

**Tests.** `a_sender_hears_that_a_facet_had_no_room_to_enlarge_her_one_way_message` and `a_peer_hears_that_a_facet_had_no_room_to_enlarge_its_one_way_message`.

**What is left.** A sender who has gone cannot be told. A sender on the facet's own node has no session to break. If the target is waiting for a call to the facet, which is behind the accepted messages, the node has three choices:

| Choice | Trouble |
|---|---|
| Queue every call | That is 9.19. |
| Hold the facet's messages until there is room | The two wait for each other for ever. Nor does it stop methods that are already running. |
| Refuse the call | That is this bug. |

A message that a facet on another node has passed on arrives as a call, with the flag that also marks every OCapN call. To break that session would cut an endpoint's clients off for a plain call, whose caller does hear of its failure.
A second flag would end rolling upgrades. Neither was built.

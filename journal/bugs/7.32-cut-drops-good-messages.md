# 7.32: a full inbox dropped one-way messages that would have arrived

**Found by** a model trying to break the first fix of [7.27](7.27-enlarged-send-is-lost.md), which no release has.

**How it showed.** An OCapN client sent 120 small one-way messages and closed cleanly. Each made a call of 1 MB to readers who had room. About 50 were dropped, and nobody was told.

**Cause.** That fix broke the sender's session as soon as an enlarged call found its own peer's inbox full, so that nothing could pass a refusal. But the call need not be refused, and a sender who has left hears of no break.

**Fix.** The session breaks only when the call is refused, and an OCapN peer that has said goodbye is never cut off.

**Cost.** If another node refuses the call, later messages may start before the break. The sender still hears of that break.

**Tests.** `a_sender_keeps_her_session_if_the_enlarged_calls_find_room_elsewhere` and `a_facets_refused_call_drops_no_message_of_a_peer_that_has_said_goodbye`.

# 4.244: a holder that leaves together with its host loses its messages

**Found by** stopping a holder's node, and by moving a holder, one second into its host's hold. All four of its one-way messages were lost, and its stop reported nothing.

**Cause.** During a hold the host leaves a follower's messages for its next home, and only their sender can take them there. But her own stop or move took a message that was on a link for one that would start without her.

**Fix.** Her hold lasts while she keeps a one-way message in a session that its host has shut. After Moved the message waits on a promise, which a hold waits for already.
Two tenants that send to each other could hold each other up until the grace ended. So after a second each refuses new messages in that session, and the next hold finishes the earlier ones. The refusal must outlast the hold: when it did not, both moves gave up.

**The rest, in 0.7.0.** A holder who did not answer Shut within 0.5 s, and had made her cut by then, still lost what was on its way. A host now waits for every holder's answer, or the end of her session. `durable/two_moves.rs` shows it.
So a dead holder delays a move by a lease, though all her references follow. The first question finds her, while nobody is refused.

That moved the Shut by a round trip, and showed an older race: a session that was shut refused a one-way message on a hand-off that had been made just before. The host awaits such a recipient anyway, so it is now accepted if followers are spared.

**Tests.** `a_holder_that_stops_while_its_messages_wait_delivers_them`, `a_holder_that_moves_while_its_messages_wait_delivers_them` and `two_that_send_to_each_other_can_move_at_once`.

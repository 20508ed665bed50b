# 4.934: a move did not wait for an OCapN peer's messages

**Found by** a model comparing the manual with that of 0.5.0.

**How it showed.** A foreign peer's one-way message that was on its line when a move began was lost, and counted in the session's abort.

**Cause.** OCapN has no Shut, and a move asked nothing of a gateway's sessions.

**Fix.** They are in [the set that a move waits for](../a-move-waits-for-earlier-messages.md). A gateway pings each session that holds a leaving object, whether that is on its own node or on another, and the pong is behind all that the peer had written.

**Test.** `a_move_waits_for_what_a_foreign_holder_has_sent_and_for_no_other_foreign_peer`.

**Cost.** A dead foreign holder delays a move by 30 s, with nobody refused. The testing netlayer has no pings, and so is not waited for. What a peer sends later may still be lost, since nothing refuses it at its sender.

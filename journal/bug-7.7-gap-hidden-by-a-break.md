# 7.7 A break hid the gap of a shed call

**Found by** a model testing the core.

**How it showed.** A host that was behind shed some calls and ran later ones. Its refusals were lost in an outage, so the sender got `OutcomeUnknown` for all of them, and could not tell that there was a gap.

**Cause.** A call was passed as soon as its refusal was written.

**Fix.** After a refusal with `Overloaded` or `Invalid`, no later message of that session starts until the refusal's batch is acknowledged. Older messages go on, so a long queue hides the wait.
If someone has been handed the object behind such a message, the whole object waits, as it does for a ledger's lease.

**Test.** `no_call_passes_one_that_was_shed_until_its_sender_has_heard`.

**Cost.** A refused call delays its session's later messages by up to a round trip.

**Not covered.** A call that was cancelled or late is passed at once. Its caller knows of that, and a wait after each late call would make the next one late too.

## Over OCapN, and at saved objects

A model that tried to break the fix found about 75 calls of an OCapN client shed, and their refusals lost with the connection.

Such calls are no longer shed. The session stops reading, and pays for what waits. A flag in the Call frame says the same to a third node. If a call cannot be queued at all, the session keeps its later operations until a ping behind the refusal has come back. The cost: a byte in each native message, and a client that floods waits instead of being refused.

A saved object held its refusal of bad arguments behind earlier saves, while later calls started. A refusal shows no state, so it now leaves at once.

**Tests.** `a_foreign_peer_s_calls_are_not_shed`, `no_call_passes_one_that_was_refused_until_its_foreign_sender_has_heard` and `a_refusal_does_not_wait_for_a_save_while_later_calls_start`.

**Still open.** An OCapN call that is refused only when its turn comes, for bad arguments or at a quota, is passed at once. Holding the session's later messages in the mailbox was designed, and not built: on their own they could be overtaken by whoever is handed the object, and with the whole object they would let one client that reads nothing stall all others. A third node would also need a new frame, since its relay acknowledges the refusal before the client has it.

# 7.7 A break hid the gap of a shed call

**Found by** a model testing the core.

**How it showed.** A host that was behind shed some calls and ran later ones. Its refusals were lost in an outage, so the sender got `OutcomeUnknown` for all of them, and could not tell that there was a gap.

**Cause.** A call was passed as soon as its refusal was written.

**Fix.** After a refusal with `Overloaded` or `Invalid`, no later message of that session starts until the refusal's batch is acknowledged. Older messages go on, so a long queue hides the wait.
If someone has been handed the object behind such a message, [he waits too](9.17-dead-giver-blocks-object.md).

**Test.** `no_call_passes_one_that_was_shed_until_its_sender_has_heard`.

**Cost.** A refused call delays its session's later messages by up to a round trip.

**Not covered.** A call that was cancelled or late is passed at once. Its caller knows of that, and a wait after each late call would make the next one late too.

## Over OCapN, and at saved objects

A model that tried to break the fix found about 75 calls of an OCapN client shed, and their refusals lost with the connection.

Such calls are no longer shed. The session stops reading, and pays for what waits. A flag in the Call frame says the same to a third node. If a call cannot be queued at all, the session keeps its later operations until a ping behind the refusal has come back. The cost: a byte in each native message, and a client that floods waits instead of being refused.

A saved object held its refusal of bad arguments behind earlier saves, while later calls started. A refusal shows no state, so it now leaves at once.

**Tests.** `a_foreign_peer_s_calls_are_not_shed`, `no_call_passes_one_that_was_refused_until_its_foreign_sender_has_heard` and `a_refusal_does_not_wait_for_a_save_while_later_calls_start`.

## An OCapN call that its object refuses

Such a call, with bad arguments or at a quota, was passed at once by those that were queued behind it. They now wait in the mailbox until the ping behind the refusal has come back, and so does whoever was handed the object behind them.

A client that reads nothing could stall those recipients for 30 s at a time. So once they have waited for 1 s in all, its waiting messages fail and its session is aborted.
That is the cost: an outage of over 1 s breaks a session that has a refusal unread, later messages queued, and has passed their object on. So is a round trip after each refusal.

**Tests.** `no_queued_call_passes_one_that_its_object_refused_until_its_foreign_sender_has_heard` and `a_foreign_giver_who_reads_no_refusal_is_cut_off_before_her_recipient_passes_her`.

A one-way message that fits no method is still dropped while later ones run. That is no gap: it reached its object, as it does natively, and the guarantees say so.

**Left open, and [fixed later](../parties-at-far-hosts.md).** If the object is on another node than the endpoint, the relay acknowledges the refusal before the client has it. All the relay's clients share one session with that host, so waiting for one would stall the others,
and a client that never answers could be cut off only by breaking them all. A fix needs a session for each client, and a frame that confirms a refusal. It has not been built. A foreign host waits for nobody.

**A fix at the endpoint alone was tried, and taken out.** After a call to another node's object, the session kept its later operations, except replies, until that call was answered or a nameless call had followed it. The expected failure then passed. In a debug build on loopback:

| One client | Without | With |
|---|---|---|
| 1,000 small `put`s to another node's share | 0.07 s | 1.8 s |
| A call to an idle object, while a far one is busy for 3 s | 2 ms | 3 s |
| 80 `put`s of 7 MB at once | The session lasts. | It is aborted for memory. |

The time could be borne, but not the rest. An object that waits for the client's next call to another would wait for ever, and the session must read on for the sake of replies. Calls that are pipelined on an answer were not covered either.

A queue for each object would avoid the hang. But a reference that is passed on, or a promise that settles on it, must then wait behind that queue, and so must a stop. That has not been built.

# 13.8: a move loses an OCapN peer's one-way messages without a word

**Found by** a model that sorted 13.3 into what OCapN makes impossible and what it does not.

**How it shows.** A move aborts the session of a peer that holds the object, with "an object has moved or restarted: fetch it again". Ten one-way messages that the peer wrote before it read that never started, and nothing said how many were lost.

**Cause.** OCapN has no way to shut a sender, so some message can always be on its way. That is 13.3. But the abort's reason is free text, and could say how many of the session's one-way messages have started.

**Fix of that.** Each abort of a session ends with how many of the peer's one-way messages were read, and how many of those did not start or may not have. The peer knows how many it wrote.
They are counted as a native sender's are, so that holds for objects on other nodes and behind facets too. The abort waits up to a second for the word on those that are pending.

**Why the loss itself stays.** No OCapN message makes a peer stop sending, and none tells it of one reference's end. So whenever a session ends, one more message can be on its way.

**Test.** `an_abort_says_how_many_one_way_messages_were_read_and_did_not_start`.

## Messages to the peer

Reading had suggested that one could be lost at such an end, if it came through a facet on the endpoint's node, or from a node that had just been handed the peer's object.

**Cause.** It was wider than that, and had nothing to do with facets, whose forwards are calls. A one-way message counted as started once the *proxy's* turn had ended. It might then still wait for room, be in the session's queue, or be written and unread.
So any end of a session lost those, and their sender's count said zero.

**Fix.** The proxy takes over the right to say what became of the message, as a facet does. It has arrived once a ping behind it is answered, and did not start if it was never written. Otherwise it stays unconfirmed.
One that went to the result of a call also waits for that result, since the peer drops it if the call fails. A planned end waits for a last pong before it breaks the proxies, so its counts are exact.

Sending it as a call would have told of its start too, but costs the peer a promise and a reply for each. OCapN has no other word of a start, so what the peer has read counts as started. That is 13.3.
The testing netlayer has no pings, so there a message counts once it is queued for the socket.

**Cost.** A ping every 20 ms while one-way messages flow, and 64 bytes of the session's budget for each that is unread.

**Tests.** `grano-ocapn/tests/counts.rs`. Those that cut the connection or fail a call fail without the fix. The one with a move and senders that keep coming passes either way, so the race that reading had suggested was never seen.

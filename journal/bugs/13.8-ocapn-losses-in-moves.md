# 13.8: a move loses an OCapN peer's one-way messages without a word (open)

**Found by** a model that sorted 13.3 into what OCapN makes impossible and what it does not.

**How it shows.** A move aborts the session of a peer that holds the object, with "an object has moved or restarted: fetch it again". Ten one-way messages that the peer wrote before it read that never started, and nothing said how many were lost.

**Cause.** OCapN has no way to shut a sender, so some message can always be on its way. That is 13.3. But the abort's reason is free text, and could say how many of the session's one-way messages have started.

**Fix of that.** Each abort of a session ends with how many of the peer's one-way messages were read, and how many of those did not start or may not have. The peer knows how many it wrote.
They are counted as a native sender's are, so that holds for objects on other nodes and behind facets too. The abort waits up to a second for the word on those that are pending.

**Why the loss itself stays.** No OCapN message makes a peer stop sending, and none tells it of one reference's end. So whenever a session ends, one more message can be on its way.

**Test.** `an_abort_says_how_many_one_way_messages_were_read_and_did_not_start`.

**Still open.** A message *to* the peer can be lost at such an end, if it comes through a facet on the endpoint's node, or from a node that has just been handed the peer's object. That was found by reading, and has no test.

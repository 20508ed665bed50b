# 13.8: a move loses an OCapN peer's one-way messages without a word (open)

**Found by** a model that sorted 13.3 into what OCapN makes impossible and what it does not.

**How it shows.** A move aborts the session of a peer that holds the object, with "an object has moved or restarted: fetch it again". Ten one-way messages that the peer wrote before it read that never started, and nothing said how many were lost.

**Cause.** OCapN has no way to shut a sender, so some message can always be on its way. That is 13.3. But the abort's reason is free text, and could say how many of the session's one-way messages have started.

**Test.** The expected failure `move_drops_ocapn_sends.py`. With `CONTROL=1` there is no move, and all ten start.

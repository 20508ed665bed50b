# 4.462: a move interrupted a flush on a reference that follows

A Python client flushed ten times a second. In 6 of 112 moves a flush failed as `Interrupted`, and said that up to 8 one-way messages may not have started. All of those then started at the next home, so a sender who sent them again would have had them run twice.

**Cause.** A flush is a call, and one that has started but is unanswered when Moved is sent is interrupted like any other. Why its answer waits for so long is not traced. Syncs of 20 ms show it on the test network.

**Fix.** A flush does no work, so its sender repeats it while the reference works.

To take `Interrupted` for success would need no message, but a promise whose own call was interrupted gives that error too.

**Cost.** A flush keeps its reference until it has been awaited or dropped.

**Test.** `a_flush_waits_for_the_messages_that_follow`.

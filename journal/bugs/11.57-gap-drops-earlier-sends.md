# 11.57: one refused message dropped an OCapN peer's earlier ones

**Found by** a model trying to break the clients' fixes.

**How it showed.** Twenty one-way messages waited at a busy log. The peer sent one more, to an object that had moved or was about to. None of the twenty ran, and the move succeeded.

**Cause.** A gap rightly cuts off only what follows it. But after any gap the session ended at once, which cuts off everything.

**Fix.** The end waits for each message that is ahead of the gap.

**Test.** `a_message_to_the_object_that_has_moved_drops_no_earlier_one`.

# 7.19: a goodbye dropped a call ahead of a one-way message

**Found by** a model testing the clients.

**How it showed.** An OCapN client had a call queued at a busy object, sent an idle one a message and said goodbye. The call never ran.

**Cause.** The cut came after the last one-way message that was still waiting.

**Fix.** It comes after the last that was sent, and the ended session waits for all before it.

**Test.** `a_call_ahead_of_a_one_way_message_that_has_started_outlasts_a_goodbye`, in `grano-ocapn/src/tests/ends.rs`.

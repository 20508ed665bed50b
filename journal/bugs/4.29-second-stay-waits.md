# 4.29 A keeper served no ticket for 30 s after a hand-back

**Found by** a model testing the core library.

**How it showed.** A guest had sent a one-way message on another node's promise, and was handed back. A drain or a kill of the home in the next 30 s chose that keeper again, and no ticket opened for 28 s.

**Cause.** The keeper kept such a peer for 30 s after its leadership had ended, and the next leadership waited for that.

**Fix.** That wait is gone. The move itself waits for the promise, and serves meanwhile ([4.27](4.27-move-gives-up-on-a-promise.md)).

**Test.** `a_move_waits_for_a_send_on_a_slow_promise_whoever_sent_it` shows that no such message is left at a hand-over, and that calls are served while it waits.

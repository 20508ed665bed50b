# 4.34 A stop or a move dropped a send on a copy of a promise

**Found by** a model testing the core library.

**How it showed.** An object returned `Promise::pending()` through its ticket, and later resolved it to a call on another node. A saved method's credit on it was lost in a stop and in a hand-back.

**Cause.** Only a promise that waits for an answer is waited for. A copy took that from its original once, when it was made. So did the result of a call that waited on a promise.

**Fix.** Both now learn when it changes.

**Test.** `a_stop_or_a_move_waits_for_a_promise_that_comes_to_wait_for_an_answer`.

Counting every pending promise would close this class at its root. But a stopping node starts no call that could make the program settle one, so each would hold up every stop for its whole time.

# 11.53: cancelling `kept.get()` dropped the messages on its result

**Found by** a model testing the clients and connectors, which saw it once.

**How it showed.** The one-way messages never arrived, and `close` succeeded.

**Cause.** Cancelling a wait that is no call broke the promise that stood for its result.

**Fix.** Its caller hears `Cancelled`, and the wait goes on for the promise.

**Test.** `test_a_cancelled_wait_drops_no_message_on_its_result`.

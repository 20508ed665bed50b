# 11.925: a call ran after its kept ticket had been closed

**Found by** a model testing the clients and connectors.

**How it showed.** A `retry` that was waiting for a node reopened the ticket and wrote, long after `kept.close()`.

**Cause.** A wait for the current reference holds the reopening task, and `close` only dropped the program's handle.

**Fix.** `close` is a command of its own, which fails those waits. The collector still only drops, since `me.keepOpen(ticket).get()` must go on. While accepted one-way messages wait on a promise, the wait fails but its promise lives, so that they are not lost.

**Test.** "Nothing runs after its kept ticket was closed", in `losses.test.ts` and `test_losses.py`.

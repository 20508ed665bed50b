# 4.26 A move did not wait for a plain task's send on a promise

**Found by** a model testing the core library.

**How it showed.** A plain tokio task sent `shop.till().oneway().credit()` with a guest's reference. A hand-back ended in 0.2 s, and the credit never ran.

**Cause.** A move waited for the sends on promises of its own peers. Code that runs as no peer has no sender until the promise settles, so its send was counted for nobody.

**Fix.** It counts for the peer that asked for the promise, or that must answer it. A move waits only for the ones that were made before its work ended, since code that stays may never cease. A keeper's guest is refused new ones after 1 s, as in a stop.

**Tests.** `a_move_waits_for_a_send_on_a_slow_promise_whoever_sent_it` and `a_program_that_goes_on_sending_on_promises_does_not_hold_up_a_move`.

**Cost.** A plain task's send on a promise that came in a message has no such peer. It holds up any move for 4 s, and is then dropped ([4.36](4.36-move-never-ends.md)).

# 4.36 Steady sends on promises put a move off again and again

**Found by** a model testing the fix of [4.27](4.27-move-gives-up-on-a-promise.md), which caused it. The audit with seed 701 also found a home that was not ready after 60 s.

**How it showed.** Each `pay` sent on a slow promise. A drain held calls for 14 s, served for 0.6 s, and began again.

**Cause.** Nothing held new sends on promises back, so each try found some. Any plain task's send on the node counted, too.

**Fix.** A move is put off once at most for promises and saves, and once for gates. After the former, its objects and a keeper's guests are refused new sends on promises.
Only the promises that its own peers have sent on, asked for or must answer put it off. The node's others get 4 s, and 1 s after the last work.
They got 10 s from each start at first. Under the audit's load there is always one, so each move served nothing for 14 to 80 s. Nor does a late start renew the 10 s before a move is put off.

**Tests.** `steady_sends_on_slow_promises_put_a_move_off_only_once` and `a_neighbours_send_on_a_slow_promise_does_not_put_a_move_off`.

**Cost.** Those sends are refused for as long as the move waits. [4.19](4.19-gate-ends-before-its-sends.md) says what becomes of a session that falls behind later.

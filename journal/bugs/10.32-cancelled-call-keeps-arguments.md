# 10.32: a cancelled call on a pending promise keeps its arguments

**Found by** a model reviewing release 0.4.0.

**How it showed.** An object that only such a call named was still there after 70 s.

**Cause.** `Pending::sweep` runs only when something more is sent on that promise.

**Fix.** A promise on which such a call waits with a reference among its arguments is swept every 2 s, by that argument's node. A promise may belong to no node.
Taking the call out as it is cancelled would search the queue each time, which is quadratic if many end in no order. The cost is a task for each such promise.

**Test.** `a_call_that_timed_out_on_a_pending_promise_lets_go_of_its_argument`. Its call waits between two live ones, where the old sweep would not have found it even at the next send.

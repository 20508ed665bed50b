# A move refused a neighbour's sends to a node that was keeping up

**The problem.** The short audit failed twice on a busy machine with `NeedlessFailure: Overloaded`, 29 and 4 times. We first put that down to the shortage of cores.
But the failures that we looked at all fell in a hand-back, the four at its very end. One of their references had been delivering within a millisecond just before.

**Cause.** When a hold's work has ended, it asks each node that holds the ledger's gates whether its messages have started. A session that stays behind for a second takes
no new one-way messages, whichever tenant it belongs to. That second was counted from the start of the hold. So after a longer hold, every session was behind in the
moment that it was asked. The shortage of cores only made holds that long.

**Fix.** The second counts from the question. `a_long_hold_refuses_no_neighbours_send_to_a_holder_of_gates_that_keeps_up` makes a hold last 2 s with a long poll, and fails without that.

**What is left.** A session that really takes a second is still held back, as the manual says, and the audit calls that needless. The 29 were spread over 5.6 s, so some may be of that kind.

# Alice got a reference with Bob's gate on it

A model recording a cluster found it, in one reference of some thousands. Her reference named Bob's grant, and ended with it.

Held replies were released inside whichever call was running, and answered a second time there, which added that call's gates to any reference to the object itself.
Output is now released outside any call, and is passed on as it is.

The bug needs one call to release between another's queueing and releasing, which no program can stage: `a_reply_takes_no_gate_from_the_call_that_is_running_when_it_leaves` passes without the fix.
`a_reply_that_leaves_during_another_call_takes_no_gate_from_it` makes that release itself, and fails without it.

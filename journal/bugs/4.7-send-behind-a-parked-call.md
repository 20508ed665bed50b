# A shutdown lost a send on the result of a parked call

A model testing the core found it, in 5 of about 30,000 random stories. A promise made a shutdown wait only once its own call had left, and a call that is parked on another node's promise has not.

A parked call's promise now waits for whatever its target does, which [4.1](4.1-send-on-an-open.md) needed too. `a_send_on_the_result_of_a_call_that_waits_on_a_promise_arrives` shows it.

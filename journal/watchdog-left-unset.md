# The watchdog was sometimes left unset

**The problem.** `objects_of_one_peer_run_on_several_threads_at_once` failed once on a loaded machine, with "silent for a whole lease". Four methods wait
for each other in it, so it needs the watchdog to take the sockets from a thread that blocks. 900 more runs on four cores all passed, so we read the code.

**Cause.** One timer serves two ends: it wakes the supervisor to start a thread, and to replace an owner whose job is late. While a call for a thread waits,
the timer is set to go off at once, and nobody may move it. The supervisor broke that rule's other half. If it woke for a call and found a job that was not yet late, it
asked for the timer before it had taken the call, and so set nothing. The new thread found an owner, and parked. If that job then blocked, the node read no socket until it ended,
and a job of over a lease broke every reference. It takes a job that begins between the call and the supervisor's waking, which a busy machine makes likely.

**Fix.** The supervisor takes the call first. A second timer would also do, for a descriptor and a `poll` more.

**Test.** `an_owner_is_replaced_though_its_job_began_while_a_thread_was_being_called` stages that order, and fails without the fix. That the one failure
had this cause is an inference from its message.

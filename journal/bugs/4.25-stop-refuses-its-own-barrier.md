# 4.25 A stop lost a send that waited for a slow OCapN answer

**Found by** a model testing the clients.

**How it showed.** A client sent one-way on a call whose argument was another call's result, which took 1 s, and shut down. That took 40 s, and the message was lost.

**Cause.** The endpoint keeps order by calling its own proxies from a task. From 1 s into a stop, tasks' messages are refused. So the promise that the stop waited for was waiting for the stop.

**Fix.** Such a call does no work, so it counts as accepted, as a guard's fence does (`call_behind`).

**Test.** `a_stop_delivers_a_send_that_waits_for_a_slow_answer`, in grano-ocapn's `stops.rs`.

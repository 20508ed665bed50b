# 11.8: an OCapN call can start after its deadline

**Fixed** later, by [separating the two promises](../timeouts-and-start-times.md). This is what came before.

**Found by** a model testing the clients and connectors.

**How it showed.** A call with a timeout of 0.5 s started 2.5 s late, at a host that had been paused.

**Cause.** OCapN carries no deadline. A call that waited here for the connection was also sent, however late.

**Fix.** A call that is still waiting here is dropped when its caller gives up or loses its access.

For a call that has been sent, no fix is possible within OCapN. Only the host can refuse to start it, and the protocol has no field, operation or shared clock to tell it by; Endo ends a session on an unknown operation. A private extension would help only between two grano nodes, which can use the native wire. Refusing every call that has a deadline would keep the promise, and break each program that bounds its wait.

A second look tried the other ways round. Aborting the session at the deadline does not help: a paused host reads the call before the abort. Sending the call to a promise of ours, and resolving that only when the host shows that it is awake, moves the race to the resolution. Whatever message starts the call can be delayed after it has left, and the host cannot tell. The caller gets `TimedOut`, which has always meant that the call may have run, and never `Cancelled`. The README, the guarantees, the concepts and the API's own page now say so.

**Tests.** `a_call_that_waits_for_the_connection_is_not_sent_after_its_deadline` in `crates/grano-ocapn/tests/slow_hosts.rs`. The rest is an expected failure.

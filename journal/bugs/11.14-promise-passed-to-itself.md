# 11.14: a promise that was passed to its own object overtook its messages

**Found by** a model testing the clients and connectors, in one random round of 250.

**How it showed.** Over OCapN, after ten appends to `p`, `doc.compare_with(p)` saw six or fewer if `p` settled on `doc` itself behind a backlog.

**Cause.** A proxy took it that all earlier messages to itself had left. Those that waited on the promise join its queue only when that settles, behind the message that carries it.

**Fix.** If the argument was a promise and the proxy has a backlog, the peer gets a promise, which resolves behind that backlog.

**Test.** `a_promise_that_is_passed_to_its_own_object_does_not_overtake_its_messages`, with a scripted peer. A first one with a real host passed without the fix, since the host had read the late message before the method looked.

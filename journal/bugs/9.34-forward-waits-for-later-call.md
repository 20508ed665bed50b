# 9.34: a forward waits for its own sender's later call

**Found by** a model reviewing forwards.

**How it showed.** A facet forwarded a call on a promise, which the same sender's next call was to resolve. That call never started.

**Cause.** A forward is parked until its promise settles, if the sender's reference has a gate or her next one-way forward takes another route. A parked forward holds her later messages.

**Fix.** A forward that has waited 90 s for a promise, and holds up a message, is refused as `Overloaded`, with a text that says why. Her later call then runs. If the forward is one-way, her reference breaks.
So the hang has become an error. Such a program must still resolve the promise first.

**Rejected.** Letting her later messages run. Once the promise settled on another node's object, the facet's own calls for them would pass the forward, which needs two round trips for its gates. And a forward on another route could pass its loss.

**Cost.** A promise that rightly takes over 90 s has such a forward refused too. Opening a ticket takes at most 75 s.

**Test.** `a_forward_on_a_promise_gives_way_to_the_call_that_resolves_it`.

# 7.33 A one-way message on a promise vanished if its object had no host

**Found by** a model testing the core, by reading.

**How it showed.** A plain task sent a one-way message on a pending promise, and resolved that to a `Ref::new`. The message never ran. A peer's later call gave the object a host, and did run.

**Cause.** An object with no host takes its first sender's, and a plain task has none. A direct send is refused with `Invalid`. One that had waited on a promise was refused too, but nobody was left to hear.

**Fix.** The promise breaks, as it does for any other one-way message that its object cannot take.

**Cost.** None.

**Test.** `cases/awaited_failure.rs`: `a_promise_breaks_if_its_object_has_no_host_for_a_one_way_message`.

# 9.34: a forward waits for its own sender's later call

**Found by** a model reviewing forwards.

**How it showed.** A facet forwarded a call on a promise, which the same sender's next call was to resolve. That call never started.

**Cause.** A forward is parked until its promise settles, if the sender's reference has a gate or her next one-way forward takes another route. A parked forward holds her later messages.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/forward_waits_for_later_call.rs`.

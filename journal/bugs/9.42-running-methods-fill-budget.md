# 9.42: a tenant's running methods fill the memory budget

**Found by** a model judging the suspects that reading [the table of duties](../duty.md) had raised.

**How it showed.** A tenant's own code sent 200 one-way messages to an async method. Each waited a second, and then called a busy object with 1 MiB. With a budget of 64 MiB, a neighbour's caller was refused.
The same messages from another node did no harm.

**Cause.** Such a call may be passing its one-way message on. It is refused only if that message's sender can be told by a break, and a tenant's own has no session to break.
Later messages to that object are held instead, but these methods had all started.

**It is open,** and no fix was built. Refusing the calls would bring back the loss of 7.27. Holding the running methods can deadlock, if the busy object awaits one of them.
Its expected failure is `grano-known-issues/examples/case/cases/running_methods_fill_budget.rs`.

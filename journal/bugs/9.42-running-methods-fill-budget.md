# 9.42: a tenant's running methods fill the memory budget

**Found by** a model judging the suspects that reading [the table of duties](../duty.md) had raised.

**How it showed.** A tenant's own code sent 200 one-way messages to an async method. Each waited a second, and then called a busy object with 1 MiB. With a budget of 64 MiB, a neighbour's caller was refused.
The same messages from another node did no harm.

**Cause.** Such a call may be passing its one-way message on. It is refused only if that message's sender can be told by a break, and a tenant's own has no session to break.
Later messages to that object are held instead, but these methods had all started.

**Fix.** Refusing the calls would bring back the loss of 7.27, and holding the running methods for good can deadlock, if the busy object awaits one of them. So once such a call has overfilled an inbox, the peer's methods for its own node's one-way messages are not polled until that has room, or for a second. Then they go on until the next such call.

**Test.** `methods_of_one_way_messages_wait_while_their_calls_overfill_an_inbox`.

**Cost.** That peer's other such methods wait too, unless they take `&mut self`.

**Left.** If the busy object takes nothing at all, its inbox still grows by one call a second. Calls to another node, and those made further down a chain of calls, are not slowed.

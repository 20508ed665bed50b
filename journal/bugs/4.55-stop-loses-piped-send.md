# 4.55 A stop or a move lost a send on an answer

**Found by** a model testing stops, before 0.4.0. It was a known issue of that release.

**How it showed.** Alice sent on the answer to a call that took 10 s. Its host stopped after 4 s, and counted nothing. A move did not wait at all if a tenant that stayed was to answer with an object that moved.

**Cause.** A message got its token at a mailbox. One that was parked on an answer had none.

**Fix.** It takes one as it is parked, with the reach of a send on a promise, so a move waits for a lull in those too. Its call may start during a hold.
If the answer is a leaving neighbour's object, the message goes back to its sender, who is asked for her count again. One that is too large to be piped is in that count.

A steady stream of them would have left no lull, and so put a hand-back off for ever. A forced lull therefore reaches those senders, by a frame of its own: Behind would have refused their other messages too.

**Costs.** A send on a long poll keeps a stop for its whole grace, and makes a move give up. A peer that holds nothing is not counted, since anyone may pipe on a call to a root. It has the message back if that call fails.

**Tests.** In the simulator's `races/stops.rs`, the four with "answer" in their names.

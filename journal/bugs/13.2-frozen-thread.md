# A held-up thread started a method after its break

The documents admitted it, and a model listing the promises noted that the brief does not.

A message was checked once, under the node's lock. Its thread then took the object's lock, fingerprinted a saved object and ran the arguments' `Deserialize`, any of which can take seconds.
Meanwhile the link could break or a keeper take over, and the caller be told.

The check is now repeated between the arguments and the method's first line (`last_check.rs`): the session, the link's lease and every gate. If only a ledger's lease has lapsed, the thread waits for it,
since refusing would leave a gap among messages that go on to run. `tests/api/late_starts.rs` stages both.

## What no program can do

A thread can still be frozen on the instruction after that check. No further check helps, since it has an instruction after it too, and the other node cannot wait for a machine that is silent.
But no code of the program's, no lock and no wait now lies between the two. So nothing can tell this from a freeze on the method's first line, and a method that has begun may always outlast a break.

I rejected making a live host delay its word of a break until the method returns. One blocking method would hold up every break on its link, and a silent host would be no better.

Cost: one more hold of the node's lock, and a reading of the clock, for each message from another node.

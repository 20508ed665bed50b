# 4.31 A stop waits 40 s for an answer that it is holding up

**Found by** a model testing the core library. It is open.

**How it shows.** A method sends `shop.till().oneway().credit()`, and the shop's `till` first asks the stopping node something by a ticket. No ticket of that node opens for 40 s. A keeper then answers, and the credit arrives.
With no keeper to answer, `till` fails.

**Cause.** A stop waits for such a promise before its hand-over, since it may settle on an object of its own ([4.10](4.10-send-comes-back-too-late.md)). Meanwhile it holds other nodes' calls, but for those to an object that the call carried.

**What was weighed.** To let in the calls of a node that owes an answer would make every stop under that node's load take 40 s ([4.22](4.22-held-calls-let-in-more.md)). To refuse them would fail `till`, and lose the credit.
A move serves again and starts afresh ([4.27](4.27-move-gives-up-on-a-promise.md)). A stop could too, but has only 45 s for both tries, so that could cut a backlog which it now works off. That was not built.

**Test.** `stop_waits_for_itself.rs`, an expected failure.

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

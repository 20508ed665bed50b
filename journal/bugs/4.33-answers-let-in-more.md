# 4.33 A stop or a move cut calls whose replies were dropped, if answers kept letting in more

**Found by** a model that fixed [4.22](4.22-held-calls-let-in-more.md), and staged by the next.

**How it showed.** Each `pay` fetched its payee from the peer that had called it, and dropped the reply of its `credit`. Under steady calls a stop took all of its 45 s, and 4 of 658 debits had no credit.

**Cause.** Each answer gave this node the object behind newer calls, which the credit had to follow. Those asked for more answers. The last stage refuses one-way sends, which ends that, but nobody hears the refusal of a call whose reply is dropped.

**Fix.** The last stage refuses at the source. A held call fails as `Overloaded` instead of being let in, and the senders of held one-way messages are told that the host is behind.

**Test.** `answers_that_always_let_in_more_are_ended_by_refusing_the_other_node`.

**Cost.** Such a stop still takes over 40 s. A circle of calls within the node has no source to refuse, and ends at a call that fails.

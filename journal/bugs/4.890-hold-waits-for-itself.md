# 4.890: a hand-back's hold waited for messages that were waiting for the hold

**Found by** the short audit, in the run that [4.75](4.75-hand-back-put-off-under-load.md) describes: a try that took its whole 45 s.

**How it showed.** The records have five holds in that try, from about 4, 10, 19, 29 and 38 s, and each ran out. In each, 19 to 30 references of the keeper's peers had one-way messages that started only once it was over.
Most of those that we looked at were promises from another node, for the result of a call that the hold had parked. Some waited for another node's hold, which ran at the same time.

**Cause.** A hold ends with a Flush in each session with a holder of its gates. A Flush is answered when all of the session's earlier messages have started, also those on an answer. So one such message made the hold wait for itself, and under load there usually was one.
That run had no trace of the drain, so this is inferred from the records and the code. The staged test shows that it happens.

**Fixed** by [asking the gates' holders again](../asking-gates-in-place-of-a-flush.md), with no Flush at all. `durable/hold_and_gates.rs` shows it. It costs a move two round trips to those holders.

**An earlier fix that was left out** (90ff69c1). If the Flushes take 500 ms and every listed message has been written, a move sends ShutGate again. That is ordered behind them, and a holder answers when nothing waits to start through the gate. So a message that is queued behind a gate is still awaited for as long as it takes.
The wait after the cut does the same, or it would last its whole 8 s. The wire is unchanged, and so is a stop.

| Option | Why not |
|---|---|
| Only bound the wait for the Flush | It loses a late message that is queued behind a gate. |
| Go by the holders' last word, without asking again | Word of such a message may still be on its way. No test stages that race. |
| A Flush that skips messages on answers | It changes the wire, and would still wait for another node's hold. |

**Cost.** A neighbour's message that was sent on an answer after the move had caught up, and that settles behind a gate later than that half second, is now lost and counted, like any other node's on a promise.

**What that left.** Catching up still waited for whole Flushes, which is 4.75. In a traced audit that shared its cores with a build, one session kept a hand-back there for 12 s, and the try gave up without a hold.
With the fix, on cores that were badly short (393 such seconds), a try still gave up and the next took 8 s. Its holds had running calls and new owed work for all of their 4 s, beside two tenants' moves. The fix has not been through the audit on cores of its own.

**Why it was left out.** A reader found two ways in which it cuts while a message waits that the Flush would have waited for. Neither has been staged.

- A loan that is made during the hold is not asked, and is then taken for done. The loans must be listed again before the question.
- A message that is parked in an object's line is not counted by its holder, since the second ShutGate does not look at parked lines again.

A late hand-back is better than a lost message.

**Tests.** `durable/hold_and_gates.rs` in that commit shows the bug.

# 4.75: a hand-back was put off for as long as the load lasted

**Found by** the audit, in which a restarted node never became ready. It had been listed under 10.2, as if a shortage of CPU were the cause.

**How it showed.** The keeper gave up after 45 s, again and again, naming tenants with a few unfinished messages.

**Cause.** A trace of the drain, once a second, showed that those were never the same messages. A cut needs the tenants to have caught up, the senders to have stopped and a lull, all at once, and the wait for each undid another.

- Beside dying holders a shutting takes a lease. If there was no lull in the very poll after it, the senders were opened, since they had been shut for over 4 s. A lull that was missing for 1 s meanwhile did the same.
- A forced lull ended after 9 s, which is just less than that lease.
- Neighbours' one-way methods are never refused, and under load their sends on promises left few lulls or none.

**Fix.** No missing lull ends a shutting that is under way. After one, the move waits for a lull for as long again, up to 4 s. While a lull is forced the senders stay shut, and it lasts a lease longer.
If there is still none, one-way messages to the neighbours who send on promises wait at their host, for 4 s in every 8. See `drain/quiet.rs`.

| Option for those neighbours | Why not |
|---|---|
| Refuse their methods' sends | It loses what the methods stand for. |
| Refuse their senders | It refuses bystanders on references that work. |
| Pause their objects | The promises often wait for calls to those objects. For the same reason, a session with sends on an answer is let through. |

**Costs.** In a try that fails, the leaving tenants' senders can be refused for the rest of the grace. A neighbour's calls wait too, if they are behind such a message.
Hand-backs in the audit's storm still take up to 40 s on three busy cores, half of it for dead holders.

**Tests.** The last two in `durable/bystanders.rs`.

**It is not wholly fixed.** Beside another audit on three cores, the short audit's node still did not become ready in two runs of three.
In one trace a gated session's Flush went unanswered for 35 s while the senders stayed shut. We guessed that it waited for them, and opened them after 4 s. But the next such Flush stayed unanswered once they were open, so that is undone. It has not been traced.
In another trace, each round simply took seconds.

**Since then** [the lulls have gone](../moving-without-a-lull.md), and a dead holder costs 4 s. What is left is the wait for gates, with that Flush. The audit has not been run on three cores again.

**What is left now has an expected failure,** `neighbours_send_keeps_ledger.rs`. A sender cannot tell which of her imports are behind a lent gate. So a move flushes every session of its node with a node that holds one, and a Flush waits for all of that session's messages.
One neighbour's message at an unrelated busy object is enough. That could be the Flush of 35 s, though nothing shows it. The cure is a Flush that covers only the messages behind the asker's gates, which their host can tell.

**It has failed the short audit on eight cores,** in one of the first five runs with the fix of [4.860](4.860-new-session-inherits-a-warning.md). The host was busy: the audit counted 45 seconds in which a process was short of cores, but only five of them during the try. A keeper's try ran for its whole 45 s and gave up, naming one unfinished message of a guest and one node that had not said that it had sent all. Its next try took 9 s, and ended 0.2 s after the audit had stopped waiting for the home. The first probably never cut because of [4.890](4.890-hold-waits-for-itself.md).

The same run shows a second thing. That try refused *calls* to the ledger's saved objects as "the peer is moving to another node", in spells of about 4 s that came every 10 s or so. That fits holds which failed: one that has lasted refuses calls from its own node, and sheds some from others (`drain/intake.rs`). [The manual](../../docs/stopping.md) says only that new calls wait.
The checker follows the manual, and found 34 needless failures. It passes such refusals within 25 s of a fault, and in the 9 s before a hand-back that succeeds, so they show only in a long try. Neither the checker nor the manual has been changed.

**The outside check sees slow hand-backs on idle cores too,** where facets forward on saved references. [Its entry](../checked-from-outside-for-0.6.0.md#slow-hand-backs) has the runs. No expected failure stages that.

**In 0.7.0** a drain [sends no Flush](../asking-gates-in-place-of-a-flush.md), so neither a stranger's stuck object nor its own hold keeps it waiting. The tests are in `durable/hold_and_gates.rs`.
It also [refuses nobody](../a-move-waits-for-earlier-messages.md) while it waits for the forwards that a takeover holds.

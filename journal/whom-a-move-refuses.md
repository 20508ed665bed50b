# Whom a move refuses

**The problem.** The full audit had 120, 76 and 4 needless `Overloaded` in three seeds of four, on an idle machine. Overload and a move's warnings had one error text, so nobody could tell which it was.
With a text of their own, a short audit on crowded cores showed 69 from moves beside 67 from overload.

**Cause.** A move must wait for its node's one-way messages that wait elsewhere behind its gates. A sender cannot see which imports those are, so it flushes whole sessions, and refused all new one-way messages of a session whose Flush took a second.
Any message can make it take that long, such as one that waits for a dead third node's gate. So a tenant that was not moving had sends refused on references that had nothing to do with the move.
[The first patch](fresh-list-is-not-slow.md) only moved the start of that second. A hold also judged by a list that it had stopped polling, so sessions that had long since answered counted as slow.

| Option | Why not, or the outcome |
|---|---|
| Refuse nothing, now that rations bound a backlog | 64 slow messages are no overload, and a steady sender could keep those there for ever. |
| Refuse only a session that is slow twice | The same guess, made more rarely. |
| Mark each export that is behind its holder's own gate | Every export would pay for something that only a move needs. |
| **The host names the object,** when a one-way message comes through such a gate while a Flush waits | Chosen. It costs one comparison for each one-way message. |

The whole session is still refused if its messages wait for the path, since the host then sees no Flush that waits.

That alone took the worst seed from 120 to 25, all from moves. Some were on references with no gate, so they met that exception or the rule below. We did not find out which.
The deeper mistake was to refuse after one second at all. That was there to stop a backlog from growing, which rations now do. So a tenant that stays is refused only after a third of the grace, which outlasts any third node's lease.
The cost is that a neighbour who really keeps such a backlog delays the move by 15 s, while the node serves as usual.

A tenant that leaves still has its whole session refused. For a while it did not, and stops in two audits took over 25 s, which the audit takes for a death that nobody heard of.
But putting that back did not cure them. In the one that we then read, the stopping node could reach neither of its keepers.

## 4.47: sends on promises

A one-way message on a promise is accepted before anybody knows its host, so a warning could not refuse it, and a stream of them kept a tenant at work for ever.
To hold them at the sender until the cut was the short cure. But it would lose messages that are delivered today.
So the sender counts those that leave more than 10 s into a warning. After eight, that peer's new one-way messages on promises are refused before their send returns, until the warning ends.
The cost is that this meets its promises for other hosts too.

**Tests.** `a_move_that_waits_for_a_neighbours_session_refuses_none_of_its_sends_that_are_behind_no_gate` and `a_move_ends_and_loses_nothing_though_another_node_keeps_sending_on_promises`.

## The root: a drain's age is no evidence

The audit still had 24 needless failures in one seed of four, and an outside check had 3,140. This time we printed what each drain was waiting for, once a second, through a storm.
Nearly all of every long wait was for one-way messages on promises, which stood still for up to 12 s. Backlogs were gone within a second or two.
Yet three rules took the time that had passed for a sign that somebody was outpacing the drain, and each patch above had only chosen another time.

| Rule | What it met | Now |
|---|---|---|
| A neighbour whose promise had been awaited for 1 s could send on no promise. | All its pipelining, also between its own objects | It is never refused. The move waits for what it had sent when the move began. Later messages get the hold's 4 s, and cannot make that fail. |
| After a third of the grace, any neighbour's session that took 1 s to flush was held back. | Sessions that had nothing to do with the first 15 s | Only a session that has itself been awaited for a third of the grace is. |
| A sender that had been warned for 10 s refused its own sends on promises. | Anybody who pipelined to a tenant that was waiting for a third node | The host asks for that, and only for a tenant that has had a message queued or running throughout a round that began after its warning. |

The first has a cost. A neighbour's message that is sent after a move began, on a promise that settles on a moving object after the cut, is lost with that reference, and its `flush` fails.
That was already so for one that was sent during the hold, and for every sender on another node. The other ways are to refuse the neighbour, or to let it put the move off for ever.

The cut also asks once more after what was sent behind the ledger's gates during the hold. By reading, a message that followed the hold's Flush could otherwise meet a closed gate.

Half of the 24 were breaks and not refusals: a hand-back took 25 s, and so ended the keeper's gates after the audit had stopped excusing the fault. Not waiting for neighbours' later promises shortens such moves, but a leaving tenant's own promise can still hold one up.

On a machine with three times as many busy threads as cores, a keeper was then overloaded, and its hand-back gave up once. By reading, it could not even have tried a hold, since it asked for a round of under a second first.
A later round that is shorter than a hold now leads to one.

**Tests.** `tests/durable/bystanders.rs`.

Seven full audits then ran, all on four cores that other work kept busy. Two were clean. One ended when a restarted node found its port taken, and one when a move that had been deposed after its cut panicked. Both are mended.
That one and the other three had starved hosts that refused messages as overloaded. Two had slow hand-backs that still refused a few bystanders, and one a takeover after an outage of 4 s.

## Two findings of the audit that are not refusals

Both rest on one record each. The checker has been left as it is.

- **"No word of its host's death".** A node was told to stop just as another was killed, and went on serving for over 25 s, as its grace allows. The checker counts from the signal, so it takes a node that is still serving for dead.
- **A removal that took 14.9 s.** A home woke from a pause, and removed a tenant while a keeper served it. That returned 18.3 s after the takeover, which is when the keeper had waited out the home's gates. The checker allows that wait only if the new leader itself was asked.

## A cut needs a moment with no send on a promise

That first cost broke a guarantee: a move drops no one-way message that its node has accepted. Nor was it so before, since the hold used to count every such message.
We staged it with a real ledger. A neighbour sent one message 1.5 s into a drain, on a promise that took 8 s. The drain reported success, and the message never ran.
One tenant's move loses even a message that was sent before it began. The rule below cures that too, but such a move also promises its neighbours no error, so it stayed open as 4.54. `6e27ba3e` has that form.

Nobody knows where a promise will settle. So beside a neighbour whose promises always overlap, a move must lose a message, refuse one, or never end.

| Option | Why not, or the outcome |
|---|---|
| Refuse after 1 s, as before | One promise that a third node holds up gets all its sender's others refused, which shortens nothing. |
| Never refuse, and give up | A steady sender could put a hand-back off for ever. |
| Deliver after the cut | The gates have ended, and the new leader may have revoked the grant. |
| Wait in rounds while serving. After a third of the grace, refuse those who then have such a message | It passed the staged tests, but a hand-back in the short audit took 57 s. A trace showed that its neighbours always had 5 to 1,300 such messages, and that each new peer spoilt another hold. |
| **The same, but refuse every neighbour's once three rounds have ended with newer ones** | Chosen, and then taken back. One slow promise ends no round, so it gets nobody refused. |

The costs: a move waits for every promise that a fault holds up, and gives up for one that never settles. A stream with no gap delays it by four rounds, and all the neighbours' sends on promises are refused in the last.
So under such a load bystanders are refused again. To spare them, a promise would have to know that it cannot settle behind the ledger's gates. The times above are from a loaded machine.

Calls that a neighbour's one-way methods make on promises, and pending arguments, keep the shorter rule. Every share is one, so a busy node has no moment without any, and refusing them would break sessions. Their method hears of the break.

**That rule was taken back.** With it the short audit failed in 2 runs of 4, one of them in CI, on a hand-back that took over 25 s. Without it, 7 of 7 were clean.
`606806e4` has the rule and its tests. That left 4.54 open for a ledger's move too, after four changes to this place. [A move waits for a lull](a-move-waits-for-a-lull.md) goes on from here, and has today's rule.

# A host shuts its senders

## The problem

A sender accepts a one-way message, but its host counted it only at a mailbox. In between it was in nobody's count, and the host guessed with two timers that its senders had stopped. [4.60](bugs/4.60-cut-guessed-silence.md) has the losses.

## The rule

A host cuts only when each sender has said that it accepts no more and has sent all that it had accepted. No timer opens a sender. [The protocol](../docs/protocol.md) has the frames.

## Options

| Option | Outcome |
|---|---|
| Longer timers | Any pause or path can be longer still. |
| Flush as the fence | It also waits for calls, which a hold has parked. |
| Shut only recent senders | A first message races with the cut. |
| Running totals on both sides | A prototype passed 151 paused runs of 151, where 0.4.0 failed 26 of 123. But by reading, each side drops an empty session without telling the other, and their totals then differ for good. |
| **Ordered frames, and a count of only what is unsent** | Chosen. What was written is ahead of the answer, so the host has it in its own books. |
| Shut in the hold, as the prototype did | Calls would pause for a round trip more, and for 4 s beside a dead holder. A send that waits for credit behind parked calls could not come. |
| **Shut just before the hold** | Chosen. The pause of calls gains no round trip, unless somebody comes to hold a reference during it. |
| Shut at once, with no first question | One dead browser tab would have every sender refused for a lease. |
| Open the others while one is silent | With holders that keep dying, no try would hear from all. |
| Open the senders as soon as a move is over | A drained home keeps its tenants and their sessions. Each sender would accept one more message for a dead reference, so it is first told of each. |

## Who must answer

The first form asked whoever held something, and cut at an instant when nobody was awaited. That missed a recipient on his way ([4.68](bugs/4.68-recipient-loses-sends.md)), and a stream of newcomers left no such instant ([4.69](bugs/4.69-dying-holders.md), [4.70](bugs/4.70-new-holders.md)).

Now an open reference can come only from an open one. Those that exist when the shutting begins are the holders', and the certificates that the holders count. All others are born shut. So the set is closed, and each member answers or is given up after a lease.

| Option | Outcome, by reasoning |
|---|---|
| Park redemptions in the hold | The recipient accepts messages while he waits, and the cut loses them. |
| **A shut giver marks her certificates** | Chosen. Only that promise is shut, or a giver could have a third party's other references refused. |
| Answer an open with a shut export | The opener accepts messages on its promise for a round trip more. |
| **Shut the opener first** | Chosen. If the cut comes sooner, she has her messages back, and looks for the new home. |
| A Shut frame ahead of a new export | Its receiver would have to keep a session for a stranger. Behind the export, it may fall into the next batch. So it is a kind of descriptor. |
| The giver lists her certificates | A busy one has a million. |
| One running total of them | One that is never redeemed would delay every later move. |
| **A count for each second of expiry** | Chosen. Both sides put a certificate in the same second, and old ones drop out. |

## What failed

- The first rule against a liar let its time begin again whenever its count fell. A count of four billion would have lasted for ever, so only a message that arrives does that.
- A sender could have made a session for any Shut, but a stranger could then fill its table. One that holds nothing says that it stays open, and is asked again if it has been given more.

## Costs

- A stop or a move takes two more round trips to its furthest holder, and one-way messages are refused for one of them. Each session gets up to three frames, and answers each.
- A holder that has just died delays it by a lease. That goes for a client's `close` too, if a dead node holds one of its objects.
- After a drain, each ended reference that another node holds gets a Gone.
- A lull must now last for a round trip, or come again within a second.
- A one-way message costs two more counts at its sender, and a flag at its host. None of this was timed.

## What remains

A message that waits at its sender on a third node's promise has no host yet. If the sender counted all of those, one promise that never settles would get an honest session broken.
So if such a promise settles after the cut, its reference breaks and its `flush` fails.
The same goes for a neighbour's promise whose answer is on its way at the cut. The host cannot wait for an instant with none, so it gives a newcomer 1 s.

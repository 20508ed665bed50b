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
So if such a promise settles after the cut, its reference breaks and its `flush` fails. The same goes for a saved method's call that is made after the Shut and whose reply is dropped, since nobody could hear a refusal.

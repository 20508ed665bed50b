# Judging protocol 2

## The problem

Protocol 2 had been reviewed only on paper. Its batches may be lost and reordered, and it adds counted tables, claims of identity, cancellation and an orderly shutdown. The simulator's network was a set of ordered streams, and its shadow knew none of the rest.

## What was built

The network drops, delays and repeats single packets. Acknowledgements ride on heartbeats, so resending by them alone would stall a link for a good part of a 2 s lease. The network is told of each drop a round trip later instead, as a transport's own numbers would tell it. It also resends everything after five ticks with no progress, since a node short of room ignores an early batch. Output leaves only when the runtime's rule says so. Before, every connection was polled at every step, which would have hidden a link that never announced its output.

The shadow used to follow a copy back to its source handle. Now each passed reference lists the messages that it must follow, which also covers answers and equal handles.

## What it found

| Found | How often | Fix |
|---|---|---|
| **Deadlock.** A halted vat dropped a task inside the notification that woke it. | The first run hung | Such drops wait until the event is unlocked. |
| **Silent gap.** A batch was accepted after one that a copy of its sender had sealed. The digest told only the sender, and later. | 1 seed, before the hang | A batch carries the digest of those before it. |
| A certificate for a peer that was removed and added again was refused as if forged. | 15 in 3,000 | It breaks. |
| **Wrong order.** An ungated message waited behind its sender's gated one, and a recipient passed it. | 16 in 3,000 | A wait for a ledger holds up no lane. |
| **Wrong order.** Message numbers of two links were compared. | 13 in 20,000 | A share on another link follows all that waits. |
| **Wrong order.** A promise's parked messages were numbered after the waiting call that carried it. | 1 in 20,000 | Such a call's references follow all that waits. |
| Two promises that broke with one error were equal. | 1,191 in 5,000 | A broken promise equals only its copies. |
| **Deadlock.** A call was parked until its argument was confirmed, the confirmation waited behind a later message, and that waited for the call's credit. | 21 in 6,000 | Once a second, such a lane gets a larger window. |
| **Wrong order.** A local message waited for a confirmation, and a recipient passed it. | 6 in 6,000 | It holds its whole object. |
| A claim that is never resolved held a lane for ever. | By argument, from the last | It breaks after a certificate's lifetime. |
| **Leak.** A broken session left half an upload at the receiver. | 2 in 6,000 | An empty chunk clears it. |
| A gift arrived unequal to a reference that its receiver held: on a link that waited for its fence, confirmed but not yet imported, or in a neighbour's breaking session. | 2 in 60,000, 4 in 30,000, 1 in 300,000 | Each counts as held. |
| A reference handed to a neighbour did not get the larger window. | 1 in 300,000 | It does. |

The third wrong order was protocol 1's seed 250,214 again. Its staged race still passed, because protocol 2 reaches the fault by another way.

## Checks that changed

Stricter: a failure is excused only by a fault on a node that had a part in that reference, where any fault anywhere used to do. `Revoked` needs a closed gate on that very reference. A silent gap is no longer excused under tight quotas, nor a failed barrier under congestion. Every one-way message must arrive in the end.

Narrower, each for a reason:

- A copy of a node speaks only where packets keep their order. A batch that comes early is read before anything can show whose batches it follows.
- Programs resolve their claims within half a second. A staged race covers one that is never resolved.
- A probe's certificate or claim travels in no message, so it need not follow messages on an equal handle that is still a promise. Three seeds in 300,000 were this mistake of the shadow's.
- A hostile node whose damaged hello is accepted says nothing more. One such link kept an object for 25 s, which is within the promised 60 s but beyond the run's own bound.

## Taking rules out

Random seeds caught 31 of the 32 rules at once. Counting stamps only in order went unnoticed in 2,000 seeds, because every withheld batch arrived in the end. Some now never do, and seed 5 catches it. No rule takes more than 1,000 seeds.

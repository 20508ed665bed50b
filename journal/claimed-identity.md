# Only the host says what a reference is

Claims have since been replaced: see [settled-identity.md](settled-identity.md).

## The problem

A gift or a promise compared equal to whatever it *said* it was. Someone who had once held an object could pass a promise that claimed it and never resolved, and the receiver's `==` said true.
But `unsubscribe(listener)` must still find the listener, and a share must still take three trips.

## Options

| | Forgery | `unsubscribe` | A share of an object that Bob already holds |
|---|---|---|---|
| Believe the claim (protocol 1) | possible | right | 3 trips |
| Never equal until redeemed | no | silently wrong | 3 trips |
| Always confirm first | no | right | 5 trips, and so does every other share |
| A secret that holders can show each other | possible for a former holder | right | 3 trips |
| **Wait only if the receiver could see the difference** | no | right | 5 trips for a `Ref` parameter, 3 for a `Promise` |

The last was built. Brindlewood's hot objects make 5% of its shares the slow kind, which would set the p99, so the parameter's type has to matter.

## Who decides

The host of the method knows the parameter's type, but only once the message is at the head of its object's queue. Waiting there would let any caller block an object for everyone. So the *sender* says, with one bit,
and the wait is in the sender's own lane. A sender who lies only gets a reference that compares unequal, which passing another object would have done too.

## Hashes

A claimed reference hashes by its claim for life. A promise with no claim cannot know its hash. It could stay unequal to its result for ever, but programs that compare after resolving would break. So
the choice is made when it is first hashed: by its result if it has one, and otherwise by its own address, in which case it stays equal only to its copies.

## Cycles of promises

Promises that wait for each other across nodes hung. Passing a token around the cycle needs identifiers and state. Instead each exported promise says how many others it waits through, which in a cycle counts up
without end, and 128 breaks it. That is 128 small frames for a mistake, and nothing otherwise.

## A wait for oneself

Three simulator seeds in a million found a message that waited for itself. A claimed promise went from Alice to another node and back, and she sent the copy to the object in a compared message. The first promise then resolved
at a barrier behind that message. It was confirmed, but exporters passed on only resolutions. The wait ended after `cert_ttl` with a broken reference, though nothing had failed.

| Option | Why not, or why |
|---|---|
| Resolve a promise that returns to its exporter at once | It mends the ring of two nodes. The same wait goes round three. |
| Leave later messages out of the barrier | The messages that were sent on the promise must be under it, and they join the lane behind the one that waits. |
| Believe an exporter's "confirmed" | That is protocol 1's forgery again. |
| A statement that the host signs | It needs an expiry on a clock that the reader may not know, or a challenge passed up the chain, and a signature for each. |
| **A witness: the object behind a closed gate** | Equality already ignores gates, so it is evidence with no authority. It is counted, certified and redeemed by the code that exists. |

Only the last was built. A witness lets its holder do what the holder of a revoked reference always could. It costs one export for each hand-off that waits at a barrier, and nothing otherwise.
The staged race goes round five rings, of two to five peers.

## Sending promises round on purpose

With witnesses taken out, a new action of the simulator met that wait in 82 of 1,000 seeds. With them it found more:

| Found | Fix |
|---|---|
| **Wrong order**, 6 in a million. A share of a neighbour's object looked for equal promises only among its host's. | A local reference does not say who holds it, so those have one list for the node. |
| A barrier expired behind a message whose argument's host was paused, so a fault broke a reference that it had no part in. | The message goes on with that argument broken. |
| A share behind a slow upload, or behind a wait for a ledger's lease, broke when a compared message had waited a lifetime for it. | A promise that waits only for its exporter's own messages gets four lifetimes. It needs some bound, since those may be stuck behind that message. |

## A giver who never finishes

A share waits for the giver's messages on equal references. One of those may be a confirmed promise whose barrier never opens, and it then holds up every share of the object by that holder for 30 to 40 s.

| Option | Result |
|---|---|
| Let the share pass | It breaks the promise of order. |
| Do not confirm before the barrier | The wait for oneself comes back. |
| Break the promise once it has held up a share for 2 s (`b4937a1`) | A host cannot tell a stall from an outage or a busy object. 5 seeds in a million lost a reference to a fault on an unrelated node, and one to load alone. The outside check saw 31 break in a phase with nothing worse than 4 s cuts. |
| The same after a lease | The simulator's judge would still have needed an excuse for the unrelated node. |
| **Wait as long as the barrier does** | A fault costs time, and never an answer. The stall remains. |

A promise that a witness confirmed has no barrier of its own, so it gets the same 40 s.

A message between two peers of one node holds its whole object while it waits for a confirmation. There only the unconfirmed argument is at stake, so it gives up after a lease if another sender is waiting.

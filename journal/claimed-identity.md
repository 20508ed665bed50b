# Only the host says what a reference is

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

## A giver who never finishes

A share waits for the giver's messages on equal references. One of those may be a confirmed promise whose barrier never opens, and each such barrier held up every share of the object for 30 to 40 s.
A host cannot tell that from an outage. Letting the share pass would break the order, and withholding the confirmation brings back the wait above. So the promise breaks, after a lease, and only if a share is waiting.
Promises that wait for this node's own credit have no witness, so load alone breaks none of those.

The first version waited 2 s. The outside check then saw 31 references break in a phase with nothing worse than 4 s cuts, which must break nothing. So the stall is now a third or a quarter of what it was, and not a fifteenth.
A witness can also be followed by a wait for credit, so a lane with a passed reference now gets its larger window at the next tick, and not the next second.

Breaking has a price even so. The giver's message may be waiting for an argument whose host is paused or dead, and the promise then breaks where it used to wait and work. The first version did so in 5 seeds of a million, and the shadow now excuses it
when a fault touched such an argument. That version also broke a promise for holding up its own share, which would have waited anyway.

Once the simulator sent claimed promises round on purpose, it met the first wait in 82 of 1,000 seeds with witnesses taken out. It also found a wrong order, in 6 of a million: a share of a neighbour's object looked for
equal promises only among its host's. A local reference does not say who holds it, so those now have one list for the node.

A message between two peers of one node holds its whole object while it waits for a confirmation. It now gives up after the same time if another sender is waiting.

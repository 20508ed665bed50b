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

## Still open

Three simulator seeds in a million (788987, 907966 and 911135) find a wait for oneself. A claimed promise bounces between nodes, and a message that carries it waits for its confirmation. The first promise of the chain is confirmed,
but an exporter passes on only resolutions, and this one resolves at a barrier behind that very message. The wait ends after `cert_ttl` with a broken reference, though nothing failed. A fix needs a frame that carries a confirmation alone.

A holder who never lets its own claim be confirmed can also delay other shares of that object to the same recipient, for as long.

# Auditing protocol 2 from outside

## The problem

Protocol 2 replaced the core and made new promises. The simulator runs on one thread and below the typed API, so it cannot
see a race between a thread and the protocol, or an error kind that the API reports wrongly. The outside check can, but it
knew only the old promises.

## What was added

| Promise | Load | Rule |
|---|---|---|
| References to one object are equal, and no others. A hash never changes. | A holder gets a second handle by three routes, and compares. Another peer then compares them on a method's first line, and is offered a promise that claims the identity. | `Equality` |
| A share follows the writes through an equal handle. | After each comparison, write through one and share the other. | `HandOffOrder` |
| Large messages and replies come whole and in turn. | 1 KiB to 8 MiB of seeded bytes. The old filler was one repeated byte, in which swapped chunks would not show. | `Truth`, `Order` |
| A hand-off within a node outlives its giver. | A tenant relays a gift next door, pipelined on `open`. Guests are removed after 5 s, and the recipient stays for 7. | `NeedlessFailure` |
| `shutdown()` loses nothing that it accepted. | Each process starts node after node, which shuts down behind a burst of sends or replies. | `Shutdown` |
| A saved method that panics is undone. | It changes a row and a field, and sends a message first. | `Rollback` |
| A cancelled or late call never runs. | Deadlines of up to 40 ms and cancellations, half of them behind a slow call. | `Truth`, `Deadline` |

The shutdowns use nodes of their own, because the main ones stop about twice in a run, and hand their ledgers over first.

## What it found

The audit as it stood found the first two, in 3.6 million deliveries. Each fault was fixed in the system.

| Fault | Seen |
|---|---|
| A share overtook a write that waited for credit on another link. | 413 in 4 runs |
| A leaving node refused a new message with a break, and an earlier one ran afterwards. | 1 in 4 runs |
| A share overtook writes on a handle that was confirmed, and so equal, but had yet to resolve. | 220 in 2 runs |
| `Ref::resolved` stopped at a further promise, which was unequal to its own object. | 240 in 2 runs |
| A shutdown lost one-way messages that were parked on an unanswered call. | 1 in 2 runs |
| A message waited for a claim whose resolution waited for that message's credit. | 1 in 3 runs, and 356 calls hung |
| Within one peer, messages piped on a confirmed promise passed a large write in the lane. | 2 in 3 runs |
| An awaited promise said `NotDelivered` of a method that ran and returned a broken reference. | 3 in 4 runs |
| A leaver was told that it was drained before its last method's first line. | 1 in 4 runs |
| A shutdown gave up after 1 s of a 4 s pause, with messages acknowledged and not started. | 1 in 4 runs |

## Wrong guesses

- The first fix for confirmed handles checked a message's references each time that it was dispatched. A parked message then
  waited for a later handle, whose barrier was behind that message. The check is now made once, at the send.
- The rule that a recipient can redeem its certificate fired 358 times on the host's own node. Protocol 2 sends no certificate
  there, so the rule now holds for other nodes. Such certificates are still presented, and held to every other rule.
- A large message seemed to start 12 ms after a break. It had been cleared before, and was decoding its arguments. It is now
  dated from the start of that.

## What it cannot tell

- A deadline has a second of slack, since a thread may wait for a core after the host's check. That catches a call which
  outlasts a pause, and not one that is milliseconds late.
- The same wait can put a method's first line after a break, as [the guarantees](../docs/guarantees.md#words) allow. The rule
  excuses only pauses that the audit made, so a starved machine may trip it.
- Any `Overloaded` before the storm is a violation. One run had one, at a load average of 70 on 32 cores, when a large reply
  held a popular object for 1.1 s.

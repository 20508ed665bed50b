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

## Datagrams and membranes

Links moved to UDP, and a grant became a membrane. The audit's relays passed only TCP, so it would have tested the fallback alone, and its
model said that a returned object outlives a revocation.

| Promise | Load | Rule |
|---|---|---|
| Nothing short of a long outage gives a wrong answer or breaks a reference. | Each node's paths get new conditions every 4 to 12 s, on top of the faults. No rule reads them. | All |
| Datagrams carried the run. | Each node reports its connections once a second. About three quarters are over UDP. | `Progress` |
| A revocation ends all that came out of the share. | Results, forwarders, minted tickets, listeners and what is sent to them stay in use across it, in other hands too. | `Revocation` |
| It ends nothing that was given outright, or that a first contact led to. | The same. | `NeedlessFailure` |
| That holds while a deposed home still runs. | A node is cut from its keepers alone, and a keeper revokes as soon as it serves. | `Revocation` |

Whoever asks for a reference writes down what should end it, from the documented rules. Asking grano for a reference's gates would have
been shorter, and would have agreed with any mistake of its own.

A forwarder promises less than a reference does, and the rules follow the documents there. Only a message *sent* after a revocation or a break
must not arrive, deadlines are not judged, and each forwarder has its own 60 s.

### Whether it sees a leak

`GRANO_REMOVE_RULE` takes a rule out of a build with `--features grano/sabotage`. The first six ran for 20 s each.

| Rule taken out | `Revocation` violations |
|---|---|
| `GateResults` | 3,445 |
| `Forward` | 2,506 |
| `GateResolutions` | 1,274 |
| `GuardArguments` | 753 |
| `GateNotices` | 474 |
| `SelfKeepsGates` | None. No object in the load returns a stored reference to itself through a first contact. |
| `GuardAwaitsLease` | None in a 200 s storm, until keepers revoked at a takeover. Then 5, in one of two storms. |

### What it found

| Fault | Seen |
|---|---|
| A ticket that another node's object minted behind a forwarder outlived the revocation. | 2 tickets in the first run that tried |
| An awaited promise said `Revoked` of a method that had run. | 1 to 13 in a run |
| A forwarder was unequal to itself when its target returned it. | 8 to 25 in a run |
| A hand-off that waited 2 s for its giver broke, so a 4 s outage broke references. | Up to 31 in a run |
| TCP was tried only after 3.5 s without datagrams. A 4 s pause on top of that cost a node its ledger. | 1 in 6 runs, and 700 references broke |
| A call waited 30 s for a false claim that was sent after it, and so did all behind it. | 2 or 3 in most runs |
| Two references to one object were unequal on a method's first line. The first fix for that wait caused it. | 2 in 2 runs |

Each was fixed in the system. Two findings are open:

- A long burst on one reference can get `Overloaded` while some other node is paused or cut off, probably behind a call whose argument that
  node must confirm. The limit on a queue's delay spares only an outage of its own link, but the rule counts it, so a full run often fails
  with a few of these. A machine that was short of cores gave hundreds.
- A guard under `revocable()` said `Revoked` once when its holder moved home from a keeper, though nothing had been revoked.

### Wrong guesses

- The first measure of a busy machine was how late a sleeping thread woke. The scheduler favours sleepers, so it showed nothing at a load
  average of 70. It is now the time that threads spend on a run queue.
- A first-contact ticket minted for a first-contact reference seemed to leak, 819 times. The model had made the parent a membrane, and neither is one.
- An object behind a forwarder seemed to leak for 72 s. Two links had broken in turn, and each kept its exports for a certificate's life.
- A removed tenant seemed to get through a revoked share. It was sending on a listener that had no gate of its own, which nothing forbids.
- A certificate seemed to be refused for no reason. Its object was behind a grant, and both of the host's keepers were down.

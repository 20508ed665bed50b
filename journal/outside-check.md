# Auditing from outside

Three rounds, oldest first: protocol 2, datagrams and membranes, and [held gates](#held-gates). The last replaces what the others say of
forwarders and equality.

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

Each was fixed in the system. Two findings stayed open until held gates:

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

## Held gates

Forwarders and claims are gone, so the audit holds every reference to the same rules. Another node's object no longer may start a method
after a revocation or a break, miss a deadline or take a second minute to be freed. A guard may not say `Revoked` when its ledger moves.
A third node's fault excuses a failure only if that node keeps one of the reference's gates: a member of a grant's ledger, or the maker of
a revocable reference.

| Promise | Load | Rule |
|---|---|---|
| Nothing starts after a revocation, at any host. | Writes queue behind slow calls just before it. Up to five hosts in a chain each add a gate. A keeper revokes while the deposed home and the object's host run. | `Revocation` |
| Nor after an expiry, but for the one method that each thread was starting. | Shares are in use across their expiry. | `Revocation` |
| A late reply does not cross a closed gate, and its method is told. | Long polls, as async methods and as `Reply::later`, from any node. | `LateReply`, `Progress` |
| A moved document outlasts its mover. | The host's own and another's are taken and put back, piped or awaited. The host then uses and shares them. | `NeedlessFailure` |
| No move washes a gate or a guard off. | An echoed box, a shared box, an echoed listener, a share passed to itself, and a request to the host. | `Revocation`, `Authority` |
| One object has one identity, and no other has it. | Every handle's is written down. | `Identity` |
| A revocation takes at most a lease and 1%, or 18.4 s from a takeover. | Every revocation is timed, even one that never ends. | `SlowRevocation` |

Odd nodes never share another's objects. A ledger that has lent a gate makes its successor wait 18.4 s, by which time the old home has given up,
and that wait would hide every rule about the ledger's own lease.

### Whether it sees a rule's removal

These ran at half or two thirds of the usual rate. The first twelve needed 30 s of short outages. The others
needed `--faults CutFromKeepers` and a storm of 100 to 150 s.

| Rule taken out | Violations |
|---|---|
| `GateOthers` | 4,110 `Revocation` |
| `AskMaker` | 96 `Revocation` |
| `HeldGatesExpire` | 5 `Revocation` |
| `AwaitHolders` | 60 `Revocation` |
| `KeepNamedGates` | 21 `NeedlessFailure` |
| `Restore` | 47 `NeedlessFailure` |
| `RestoreInsideOnly` | 129 `Revocation` |
| `InsideUnrelatedOnly` | 116 `Revocation` |
| `ResharedRootStays` | 105 `Revocation` |
| `RestoreGuard` | 31 `Revocation` |
| `UndoForGiverOnly` | 6 `Authority` |
| `CutLateReplies` | 66 `LateReply` |
| `MarkBeforeLending` | 10 `Revocation` |
| `LateRepliesAwaitLease` | 5 `LateReply`. None until other nodes polled too: a keeper's own polls are cut off with the home. |
| `GuardBreaksLast` | 8 `BrokenStaysBroken`. None until some listeners were kept busy. |

Three removals showed nothing, since on real processes another rule acts first. They are left to the simulator.

| Rule taken out | What it would take |
|---|---|
| `HeldGatesLapse` | A term that ends while its link lives. Both run on the same echoes, and a link's end closes its gates. |
| `RenewAfterCloses` | One batch that is lost for a whole lease while later ones pass. The transport repeats it, and a relay cannot tell which it is. |
| `RenewWhileLeading` | One stuck thread in a deposed home. A pause stops them all. |

### What it found

Nothing started through a grant or a revocable reference after its revocation was acknowledged. These were fixed in the system:

| Fault | Seen |
|---|---|
| A guard reported a break before its earlier messages had started, when its peer was removed or its ledger went home. | Up to 16 messages in a run |
| A removed peer's long polls were not told, and answered callers on their node through its gates. | 27 to 40 in a run |
| A move that was piped lost its document, if the revocation came before the document had settled. | 2 in 8 runs |
| A burst behind its sender's own slow upload got `Overloaded`. | 1 to 75 in a run |
| A held gate's expiry woke nobody if its maker was silent. | 2 in 5 runs |
| One session's watch took the number of another's, so a sound reference reported a break and went on working. | 1 to 3 references in each of 10 runs |

### What is open

Seeds 320 to 336 ran after those fixes, and all but 321, 327 and 336 were clean. Seed 322 is clean by the rule for holders below. The causes
here are read from the records, and not proved. The first three, and the link that broke, have since been staged in tests and mended.

| Fault | Seen |
|---|---|
| `remove_peer` returned at a home that had just got its ledger back, and the peer's objects at the keeper started methods for 0.9 s more. The ledger had lent no gate, so the home did not wait. | Seed 319, on one core |
| A neighbour's write overtook its giver's, which were sent on another handle just as that resolved. | Seed 321 |
| A guard on a neighbour's object reported its peer's removal 0.4 ms before a call started. | Seed 321 |
| A host that was short of cores gave `Overloaded` while it worked off a 4 s outage. | Seeds 317 and 321 |
| One direction of a link stopped when a firewall lifted and left a lossy path of 1,280 bytes. The link broke. | Seed 327 |
| A message of 1.8 MB, and those behind it, had not arrived after 15 s on a lossy link with no outage. | Seed 336 |
| A firewall at one keeper and then a 4 s outage of the home added up to a takeover. | Seed 312 |

Seed 319 ran all six processes on one core, where threads waited for 90% of the time. Links also broke there with no outage, and one revocation took
10.9 s. Seed 332 was clean on two cores.

### What the checker got wrong

- Objects seemed to leak for up to 72 s. The load had handed them off without writing that down, so their 60 s began 30 s too soon.
- A long poll had to hear of a revocation within a second. A deposed home cannot, and now has the 8 s in which it gives its ledger up.
  Its replies must be withheld from the first moment.
- A held gate said that it had expired 60 ms early, with its maker silent. The holder's clock may be slow, so the promise now allows 3% of a lease.
- A plain call within one node may get its result after its host's removal. One through a gate, or from another node, may not.
- An outright gift seemed to end with a sharer on the caller's own node. The load's tasks run as no peer, so the sharer was its holder.

## In the last round

Each full run had three cores on a busy machine, and its processes were short of cores for about 1,000 seconds in all.

| Seed | Commit | Violations |
|---|---|---|
| 701 | ab3f6be | 16 `HandOffOrder` and 2 `BrokenStaysBroken`, which were [4.13](bugs/4.13-recipient-overtakes-in-a-move.md). 16 `Overloaded` between short outages. |
| 702 | ab3f6be | 15 `HandOffOrder`, the same bug. 733 `Overloaded`. A revocation took 10.4 s. 29 one-way messages had not arrived in a lease; those that were traced were still queued when the storm broke their links. |
| 701 | 7efa0cd, with that fix | 227 `Overloaded`. 15 holders heard of a stop only after 40 s. |

The last was a stop that used all of its first step while its program went on sending, probably on promises, and one node was cut off. That is within the documented 60 s,
but the checker counts from the signal and allows 25 s. It has been left so. No earlier release was run beside these, so it is not known whether `Overloaded` has become commoner.

Three more runs of seed 701 followed while [moves came to be put off](bugs/4.19-gate-ends-before-its-sends.md), on four cores beside a compiler. None reached its end, because a home was not ready within 60 s.
None showed a lost save, a wrong order or a delivery after a revocation. A trace of the moves found three causes, all in [4.36](bugs/4.36-move-never-ends.md): unrelated sends on promises counted, each late start renewed the wait, and a move was put off again and again.
The runs also had `Overloaded`, revocations that gave up after 30 s, and in one, 66 objects freed after 60 to 70 s. Those were not traced.

With those mended, seed 701 ran to its end, short of cores for 794 seconds. It had 185 `Overloaded`, and 10 holders heard of one death later than the checker allows. Neither was traced.

Of four seeds at 0.3.0, run at once on busy cores, two had violations. All kinds were traced:

| Seed | Violations | Cause |
|---|---|---|
| 2 | 6 `Overloaded` | Just after outages of 4 s, one-way messages were warned off. The three that were followed were to one object, which had hundreds waiting. Every node waited for a core about half of the time. |
| 3 | 22 `Overloaded` | The five that were followed were to one node, which was also short of cores and serving a second ledger or had just handed it back. |
| 3 | A home was not ready, and 2 removals gave up after 30 s | Hand-backs were put off: 4.41. |
| 3 | 2 objects freed after up to 71 s | [10.19](bugs/10.19-move-holds-last-message.md). |

A stop that takes over 60 s ends the audit before that fault is recorded. The objects that the stopping node drops are then reported as `FreedEarly`, wrongly.

### Whether it sees saved output escape

Each fault was patched into the runtime, and run for 20 s with seed 711 at a rate of 1. With none there was no violation.

| Fault | Violations |
|---|---|
| A late answer is not held (3.1, 3.3) | 26 `SaveLost` |
| A resolution is not held (3.2) | 14 `SaveLost` |
| Output leaves while a method is halfway (3.4) | 9 `SaveLost`. None until a till could panic beside other methods. |
| A method that panics sends all the same | 100 `SaveLost`, 2 `Rollback` |
| A stop does not finish its work (4.2) | 10 `Shutdown` |

### What the heists still avoid

| With this allowed | Of 3,000 heists |
|---|---|
| An owner returns what a caller brought to another owner | 10 fail. That is [6.4](bugs/6.4-revoked-viewer-hears.md). |
| An owner keeps its own object, which a caller brought to another | 12 fail. A reference may go back to its own host. |
| An owner calls through her own grant | 1 fails. A guard is lost in a reply that crosses no share, even after its revocation. |

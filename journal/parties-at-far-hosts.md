# A far host waits until an OCapN peer has heard its refusal

**The problem** was [7.7](bugs/7.7-gap-hidden-by-a-break.md). An OCapN client makes a bad call and then a good one, on an object that is not on the endpoint's node.
The host holds the second until its refusal is acknowledged, but it is the relay that acknowledges. If the client's connection then breaks, the second call has run, and the client cannot know that the first did not.
An expected failure showed it ten times in ten.

## Options

Only the first and the last were built.

| Option | Outcome |
|---|---|
| The relay sends one call at a time | Built earlier, and taken out: 1,000 small puts took 1.8 s instead of 0.07 s, and an idle object waited 3 s for a busy one. |
| The host refuses the later calls too, and the relay sends them again | The relay must keep every message with its references, and whoever was handed the object overtakes what was bounced. |
| A native session for each client | It would give barriers, breaks and reply limits for nothing. But each client needs a key and a hand-off for each import, `caller()` changes, and an acknowledgement still proves nothing, so it needs Heard all the same. |
| A queue for each client at the host | Strangers would never wait. But two clients of one relay share an import, so a hand-off between them has no barrier, and the recipient would overtake. The relay would need fences of its own. |
| **Name the client in each message, and keep the lane in order** | Chosen. Order after a hand-off needs no new rule. |

## The design

A message says `Behalf::Party(id)`. After refusing one, the host holds that party's later messages, until the relay says Heard, for the client's pong or goodbye, or Cut, for its break.
Native calls carry no further byte, and their delivery checks one empty map.

The price of one queue is that the relay's other clients wait at that object. So the host counts that time, and after 1 s asks the relay to cut the party off, as the relay's own mailbox does.
A client that holds up nobody may take as long as it likes.

## Wrong guesses, found by reading the design before it ran

- **That the host could cut the party off itself.** Its decision could cross the client's goodbye, and one-way messages would be lost after a clean close. Only the relay knows which came first, so the host only says Deaf. If the relay does nothing for a lease, the session breaks.
- **That the host sees who waits.** A party that fills a lane's window leaves the others waiting at the relay. So half a window of held messages counts as a tenth of a waiter, and is borne for 10 s. `a_full_lane_does_not_hide_that_others_wait` stages it.
- **That one Cut was enough.** Messages can still be waiting at the relay, or be about to leave on another thread, and would run once the host had forgotten the party. Marking them needed a walk of the queues, and a check on the way out. Instead a second Cut follows when the party has been freed and the link has nothing waiting.
- **That the relay sees each refusal.** A revocation or a break can take a refusal's place, and a piped call can be refused after its sender has taken it back. Either would have held the party for ever. So Heard follows any other failure at once, and a refusal of an unknown question too.

## What is left

A foreign host waits for nobody. A facet that forwards a call hears the refusal before its caller does, natively too.
A call that its sender cancelled, or that missed its `start_by`, is passed at once, as the audit's rule has always allowed: a wait after each late call would make the next one late.
Turning a break's `OutcomeUnknown` into `TimedOut` for such a call was considered. That says less, since it no longer says that the call will never start, or that the reference has broken.

The rules for objects on the relay's own node are still stated a second time, in the vat's `party.rs`.

**Tests.** The six of `crates/grano-ocapn/tests/far_refusals.rs`, which all fail if messages do not name their party.

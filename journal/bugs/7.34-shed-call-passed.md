# 7.34: later calls ran past a shed one, and a break hid the gap

**Found by** a model that overloaded a host twofold and killed it. Line 496 of a document was acknowledged and saved. Lines 264 to 467, sent on the same reference, were missing, and their sender had `OutcomeUnknown` for them.

**Cause.** [7.7](7.7-gap-hidden-by-a-break.md) holds a session's later messages from the moment that a refusal is *written*. But the host sheds a call while the endpoint is calling it, and so could not write. It put the call in a queue of refusals, which got one step in four. Under overload that queue grew for as long as the overload lasted, and nothing held the later messages meanwhile. 7.7's own test shed so few calls that the queue was always empty in time.

| Option | Verdict |
|---|---|
| Empty that queue 64 at a time | An earlier trial cut the wait for a refusal from 13.6 s to 0.25 s. It only narrows the window. |
| Note the refusal at once, and write it later | Not built. A note would have two states, and would have to be taken out when its call is cancelled or its session breaks first. The queue would still grow without bound. |
| Give the call back to the endpoint, which fails it in the same step | Chosen. The queue is gone, so there is no time in which a refusal is decided and unknown. |

Refusing is now part of receiving. What that costs was not measured.

## Every other place that refuses

A refusal is safe if it is written in the hold of the lock that decides it, or while its object is marked busy.

| Place | Finding |
|---|---|
| A quota on arrival; a jammed backlog; a sweep; a stop | Written in that hold of the lock. |
| No such method; bad arguments; the quota of late answers | Written while the object is busy. |
| The quota of running methods, for an async method | **The same bug, found by reading.** It was checked after the reply's exit had been put on. Behind a grant whose ledger had just lost its lease, the refusal waited for that lease in a task, and raced the next message. It is now checked before. No test stages it: the lease must lapse between two lines of one turn. |
| A closed gate; an absent peer | The reference has ended, so nothing later runs. |
| A deadline; a cancellation | Not held for, on purpose. Those calls are at the *front* of a queue. Holding the rest for a round trip makes the next one late, which holds the rest again, and nothing would ever run. A shed call is at the back, so the queue ahead of it hides the wait. |

**A wrong guess.** The first idea was to record by fact instead of by kind: any call that is failed without having started. That has the livelock above, and would take a round trip for each queued call on a revoked reference.

**Tests.** `no_message_passes_a_shed_call_while_the_host_sheds_many_others` stages it with packets carried by hand, and fails without the fix. The finder's script was run unoptimised, with methods of 500 µs at twice the host's rate. Without the fix it found 164 and 172 hidden gaps in two runs of three. With it, three runs had 260 to 268 missing lines each, and their sender had `Overloaded` for every one.

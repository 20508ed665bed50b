# 9.43: a refused forward holds up a facet's other callers

**Found by** a model reviewing the fix of 7.46, which caused it.

**How it showed.** Alice heard nothing, and a facet's target refused the first of her two calls. Bob's call through that facet waited too. Sent directly, it does not. Such waits also added up: while she had a long poll, the sixth outage of 2.5 s broke her session.

**Cause.** Her later forwards wait at the target until she has heard, and all of the facet's callers share one lane there. The time that she has held others was forgotten only when her [mandate](../mandates.md) was idle.

**Fix of the adding up.** That time is forgotten after a tick in which nothing of hers was held. Forgetting it whenever she hears would let a queue of bad calls hold the others for nearly a lease each. The test is `short_waits_for_a_caller_to_hear_of_refusals_do_not_add_up_to_a_break`.

**Cost.** Each tick looks at a link's parties. A caller who is always slow to hear can delay the others again and again, and keep her session.

**The wait itself is open.** No fix of it was tried. Undoing 7.46 would trade a wait of one lease for a wrong answer. To let others pass, the target's node would have to know who has been handed the facet behind her messages.

Its expected failure is `grano-known-issues/examples/case/cases/refused_forward_holds_others.rs`.

## Narrowed in 0.6.0

A target's `Invalid` counts as the facet's own failure, and holds nothing. After `Overloaded`, her calls that are on their way are refused too. The test is `nobody_waits_for_a_silent_caller_to_hear_that_her_call_was_refused`.

**Still open:** a one-way message that is already behind a call which the target refuses at its quota. The expected failure now shows that.

| Option | Trouble |
|---|---|
| Refuse it too | It is lost though nothing has failed, and the facet's session with the target breaks, for all its callers. |
| Let it pass | She could see it succeed behind a refusal that she never hears of. |
| Let only the others pass | One of them may have been handed the facet behind it. |
| Keep it at the facet until her calls have started | A round trip for every one-way message that follows a call. |

## The design that would end it

It can be fixed, and has not been. The third option is sound if the facet's node keeps the order of hand-offs, since only that node sees them:

1. `mailbox/handed.rs` goes on recording a facet's hand-offs while any of its trails has a one-way message behind a call that has not started. Today it forgets them once the mailbox is empty.
2. A follower's forward waits at the facet until its givers' trails are confirmed, as one to another target does.
3. The target then holds a party's messages apart from their lane, and takes them out of the session's window, which they could otherwise fill.

Each step changes the order that the simulator checks, and the third needs a lane for each party in the mailbox. What is left gives no wrong answer, and lasts a lease at most.

# A move waits for a lull

[A later design](moving-without-a-lull.md) has replaced this one.

**The problem.** 4.54: a neighbour's one-way message on a promise was lost if that promise settled on a moving object after the cut. [Four earlier changes](whom-a-move-refuses.md) had each lost, refused or waited.
An outside check also had 1,643 refusals between healthy nodes during hand-backs. We wanted one rule that loses nothing, ends promptly and refuses no bystander.

All times here are from single runs on four cores of a loaded machine.

## No rule gives all three

Another node decides where a promise settles. If a neighbour's sends on promises always overlap, one is in flight at any cut. So the move loses that one, refuses it, or never cuts.
That is no corner case. A trace of the audit showed tens to over a thousand such messages at a keeper nearly all the time, and promises that took 15 to 25 s after a takeover.

We had thought that the root was that a promise cannot say where it may settle. These ways round it fail, by reasoning alone:

| Idea | Why not |
|---|---|
| A promise names its host | Only an open or a hand-off could, and even those may be behind a moving gate. A call's result can be anything. |
| Wait only for neighbours who hold a moving reference | The promise may bring them their first. |
| Deliver after the move | The answering node's own reference has broken by then, so nobody knows where the message was going. |
| Treat a neighbour as a sender on another node, whose `flush` fails | It is simple, prompt and refuses nobody. But it takes the guarantee back. |

Only references that outlast a move would escape it. So we ranked the three: lose nothing, always; then refuse only where that leads to the cut.

## The rule

A move cuts only in a *lull*, when no tenant that stays has a one-way message on a promise. That holds for one tenant's move too. While only a lull is missing, nobody is refused.
The question left is when to *force* one, by refusing the node's new sends on promises. The history of `drain/lull.rs` has each form.

| Force it | Short audit | Outside check's refusals for a move |
|---|---|---|
| Never | Two of two hand-backs gave up at 45 s. | |
| After 3 s of overlap, for half the grace at most | Clean alone. Two at once failed: one refused for 22 s, and let go before the tenants had caught up. | |
| Once all work turns over quickly, so that the refusal is short | Six of six failed. On an overloaded keeper nothing gets quick, and that one needs its move most. | |
| The same, or after 15 s of overlap | Clean when optimised, and failed when not | 2,996 |
| The same, or after 4.5 s | | 5,127 |
| **After 3 s of overlap, once the leaving tenants have caught up** | Optimised, two at once: five of six clean, and one needless refusal. Hand-backs took 5 to 16 s. | 459, all within 12 s at one keeper |

The fourth and fifth rows repeated the old mistake of going by age. Their refusals lasted up to 40 s, in tries that a slow tenant had made futile.
The last asks what else is in the way. The outside check still fails with it: in one try the tenants caught up for a moment, and then fell behind again.

The audit's one refusal met a promise through which a call had been answered 25 ms before. We guessed that another thread was still resolving it, and exempted such promises. Three of the next six runs had the same refusal.
In fact a piped call's reply can come before the lost answer that it was piped on. A simulator test stages that, and such a promise is now exempt too.
Six more runs were clean, but they do not show the cure: by then the audit allowed a move's refusals on unsettled promises.

A wrong guess cost us time. We blamed each rule for its failed audits, but an unoptimised audit overloads four cores by itself, and then promises take longer each second.
With the wait for a lull switched off, it failed in the same way: a hand-back gave up, and overloaded hosts refused 86 references. So the first three rows say little about a machine that keeps up.

## The refusals at other nodes

All 1,643 came from one rule: a tenant that had not come to rest for a whole round had other nodes refuse *every* promise of a peer that went on feeding it.
In that check one-way messages wait up to 15 s behind long polls, and the rule did not help: its hand-backs ended only with the load. Now:

- A sender refuses one-way messages on the *answers* of a tenant that is catching up. Those are piped to that tenant, so no bystander is met.
- The wide refusal is asked for only 1 s into a hold, or in the last third of a stop's grace, when work is about to be dropped. The books that chose whom to blame are gone.

## Costs

- It is about 170 lines more, and not less as we had hoped.
- Beside a stream, all the node's sends on promises are refused for as long as its slowest promise takes.
- A neighbour's promise that never settles makes a tenant's move give up, as it already did a ledger's. The error names that neighbour.
- A move gives up if another node keeps feeding methods of over 4 s through a third party's promises. It used to refuse that sender. So it does if a neighbour's one-way methods make the stream, since those are never refused.
- A neighbour's *call* on a promise still gets only until the end of the hold. Its method hears of the break.

**Tests.** `tests/durable/bystanders.rs`, `a_forced_lull_spares_a_promise`, and `a_move_loses_no_send_that_a_neighbour_has_made_on_a_promise`.

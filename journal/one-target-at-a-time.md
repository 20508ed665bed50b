# A caller's forwards go to one target at a time

## The problem

[Lost forwards](lost-forwards.md) let a caller's forwards to different objects run in any order, and waited only where two references might lead to one object. Each guess at that had a hole, and two promises stayed broken for a facet with several targets:

- A break dropped her first forward at a busy target, after her second had started at an idle one ([7.62](bugs/7.62-break-leaves-gap-across-targets.md)).
- A lost forward broke her reference while an earlier one still waited elsewhere, and that started later ([7.60](bugs/7.60-forward-starts-after-loss.md)).

## The rule

**A forward to another target waits until its caller's earlier ones have started, calls included. A loss stops all further forwards at once, and breaks her reference when those already sent have started or never will.**

Her unstarted forwards are then on one reference, where promise 2 does the work. Gone are the count of `&mut self` methods, the guess whether two references may be one object, the check of a loss just before a forward starts, and the special life of a tenant's own reference after a loss.
The wait for an old home's *answers* stays, since a takeover can undo what has started.

This hold was once built and taken out, because a busy target that awaits her later call through the same facet deadlocks. But that asks for her second message to start before her first, and a plain object deadlocks alike.

## Telling a loss in its turn

| Option | Verdict |
|---|---|
| A forward that cannot be sent counts as going to another target | The prototype. It needs a case for each way to fail: a broken target, a large message, a refusal while posting. It misses a target's refusal, when her later forwards already wait there. |
| Note the loss at once, and break later | Chosen. It is one rule for every loss, in the one place where losses are noted. |

Between the two steps her later messages must neither run nor show a break. So calls fail as `Failed`, marked as a lost forward, one-way messages are dropped and counted, and a flush waits for the break.
Holding her messages instead would also hold the flush that the break waits for, when the facets are a ring.

A forward looks for a loss only after it has been counted, and a loss looks at the count only after it has been noted. So one of the two always sees the other.

## Chains

The prototype asked the old target with a flush, but a facet's flush covered only one-way forwards. So a call that waited behind a second facet was passed. Now every forward is on its trail, and a flush covers them all.
Facets on one node share the first one's loss. An inner facet's flush therefore never waits for the break, which may be waiting for that flush.

## The two tests of moves that the prototype broke

- `a_move_waits_for_a_send_on_its_way_through_any_chain_of_facets` hung, and did with this rule too. Its facets are a ring. A message comes round to the same facet on the same reference, and is then forwarded to another target. That waited for the message's own first forward, whose flush came round to the lane that it was holding.
  No order can be kept there. So such a forward sends the probe that already finds rings of full facets, a waiting flush passes it on, and a forward that gets its own probe back goes ahead. That takes a tick.
- `a_message_that_nobody_could_refuse_follows_a_move_by_its_saved_reference` got `Overloaded` with the prototype, and never failed with this code. By reading, the prototype noted a waiting *call* as a feed of one-way messages, so the move shut its sender. Here only one-way forwards are feeds.

## Refusals

A target's `Invalid` now counts as a method of the facet that has run and failed. That leaves no gap, so nothing waits for her to hear of it. After `Overloaded`, her calls that are on their way are refused too.

The first version also told her `Failed` in place of `Invalid`, as the prototype did. A test of call keys failed, and the workspace example's page turned out to need `Invalid` through a facet, to learn that its position in a log has gone.
The kind matters only to a caller who hears it, and the hold only to one who does not. So the kind stays.

The prototype refused her one-way forwards as well. That loses them with no fault at all, and the facet's node takes such a refusal as a gap and breaks its whole session with the target, which other callers use. So those still wait, and that part of [9.43](bugs/9.43-refused-forward-holds-others.md) is open.

## Cost

- A change of target costs a flush, which is a round trip if the old target is far. A flush also waits for a running `&mut self` method, so that delays her next target though it has started.
- Each wait set her backlog at the facet aside and put it back, so a long backlog that changed target with every message cost its length squared. [Sidings](sidings.md) ended most of that.
- Each forwarded call is now counted on a trail. An unanswered one takes 6,132 bytes with its caller's question and its target's method, where 4,879 were charged, so the charge rose by 1,280. Each facet keeps the names of its forwarding methods.
- After a takeover, a caller with an unanswered call at the old home waits up to a lease, as one with one-way messages did.

Only the memory was measured.

## Checks

Each fix was switched off in turn, and its test then failed. The simulator's facets kept every promise in 4,000 seeds, with order now checked across targets. Without the rule, seed 42 fails.
The script of [7.63](bugs/7.63-forward-starts-after-cut.md) held on real processes, three times with a stop and three with a move.

# 7.60: forwards start after a lost one has broken their reference

**Found by** a model trying to break the fix of 7.55.

**How it showed.** A facet had two targets, and the first one's node was killed. Alice's reference broke at 10 s. At 25 s her messages started at the second, which had been busy.

**Cause.** A loss ends one export, but a [mandate](../mandates.md) is the session's.

**Fix, for targets on the facet's node.** Just before it starts, a forward looks whether its reference has lost one at a target that has ended. The test is `a_loss_ends_its_sender_s_forwards_at_other_targets_on_the_facet_s_node_and_nobody_else_s`.

**Failed attempt.** At first any loss dropped them. Then a forward that was too large took with it the one before, at an idle target, and `nothing_passes_a_forward_that_is_refused` failed.

**Cost.** Those forwards are dropped, as at any break. So this break too can leave the gap of [7.62](7.62-break-leaves-gap-across-targets.md).

**The rest is open:** targets on other nodes, losses by a refusal or a failure, and calls that follow no unanswered one-way forward, which carry no record of their reference. It needs a mandate for each export, and a Gone that waits for its withdrawal. That was not built, and nor were these.

| Option | Trouble |
|---|---|
| Cancel each forward | A Cancel can be late, which leaves a gap at one object. |
| Break her whole session | A third node's fault would break her other references, and drop their messages. |
| Tell her once those forwards have started | A stuck target would hide the loss for ever. |

## Fixed in 0.6.0

By [one target at a time](../one-target-at-a-time.md): a loss stops further forwards at once, and breaks the reference once those that were sent have started. So a stuck target does delay the news, as it would delay a plain object's messages.

**Tests.** `a_loss_is_told_in_its_turn_and_ends_nobody_else_s_forwards` and `no_forward_starts_after_the_break_that_a_refused_one_causes`.

# 4.464: some counts after a planned cut stayed vague

The manual says that the count after a stop or a move is exact unless the host had forwards on their way. [The fix of 4.97](4.97-first-count-is-vague.md) left two more exceptions, and the outside check met both.

| Run | What it saw |
|---|---|
| Backlogs, a grace of 0.3 s, rolling stops, seed 54031 | 13 of 217 counts, all at tenants of nodes. One `flush` after the break said 292 unconfirmed, and earlier ones said 45 ms later that those had not started. |
| All kinds of fault, seed 54022 | A client's link healed 0.2 s before a move's cut. Her flush said 74 not started and 40 unconfirmed, and none of her 113 missing messages had started. |
| Faults during moves, with accounts, seed 54013 | 47 of 207 counts. Their record was not kept. |

No total was too low in these runs.

There were two causes. The runs' records were gone, so each was found by reading and then staged.

- **Three of the four places that wrote Gone never called it exact.** One of them tells a shut sender of a move's cut, and comes before the session's Break. All four now use `say_gone`.
- **A neighbour saw the break before the mailbox was swept,** and messages that were still there counted as pending. A stop's cut now counts them as not started, since nothing starts after it.

For the second I first thought of inferring it from the error, as a remote holder does. But that error travels: through a facet or a guard it would have called a forward that had started "not started". Counting each message where it lies cannot be wrong.

I had guessed that turns which were starting at the cut were a third cause. A planned cut waits for those, so what stays in doubt is a forward that is unanswered, or a method that blocks its thread. The host does not know their fate either.

**Tests.** `the_first_count_after_a_move_is_exact_for_a_message_that_is_still_on_its_way`, and the neighbour in `the_first_count_after_a_stop_is_exact_for_a_reference_from_a_ticket`. Both fail without their fixes. The outside check has not been run again.

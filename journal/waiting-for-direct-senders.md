# A move waits for its direct senders

**The problem.** When [the lulls went](moving-without-a-lull.md), one limit of 4 s was put on every wait of a move. That included a holder who had simply not answered Shut. Her session outlasts an outage of up to a lease, so one of 7 s lost messages that 0.5.0 had delivered.
It had already needed two patches ([4.361](bugs/4.361-move-leaves-a-slow-holder.md)), and tests had been loosened to fit it.

**The reason for the limit** was that a dead holder adds a lease to a move. But one whose references all follow keeps her messages, and is awaited for only 0.5 s by a rule of its own. So the limit bought time only where it lost messages.

| A move waits for | Before | Now |
|---|---|---|
| A holder's answer, and the messages that she says she has | 4 s of silence | Until her session breaks, which takes a lease |
| The same, if all her references follow | 0.5 s, or 4 s once she has answered | The same |
| What may come through her facets, and her hand-offs' recipients | 4 s | The same |

The patches of 4.361 are gone. A holder who also has a redemption open is now awaited for her own messages too, where that used to hide her after 4 s.

**Cost.** A dead holder of a reference that does not follow adds up to a lease again, during which nobody is refused. With a grace under a lease, such a move gives up.

**Tests.** Three of the simulator's and one of the strangers' have their old form again, and `late.rs` expects a message to outlast an outage of 7 s. `a_dead_holder_does_not_hold_a_move_up_and_one_that_was_paused_catches_up` is unchanged, and allows that move 1 s.

**A wrong guess.** A row of the cluster-stop test, with stops at 0, 3 and 6 s, had been dropped in the same commit. It has nothing to do with the limit: with the old rule back it failed three runs of six.
The keeper that takes over is random. If that one stops second, it sees that no majority would be left, and shuts its senders. If the other does, the ledger can save nothing from then on, and the last stop counts what has waited since.
The first case is now a test of its own, which loses nothing. The manual says to stop the load before stopping a cluster in turn.

# 4.361: a move lost a live holder's messages on a bad path

**Found by** seed 17 of the simulator's `every_accepted_send_starts_under_pauses_long_paths_and_loss`, once other changes had shifted its packets. It has round trips of up to 0.6 s, 10% loss and one pause of up to 3 s.

**Cause.** A trace showed that the holder had not answered Shut after [4 s](../moving-without-a-lull.md), so the move went on. Her pause and the repair of losses had both counted as silence.

**Fix.** If her link is heard again after a second's silence and she has yet to answer, her 4 s begin again. A lease still bounds the wait for one who never answers. The test is unchanged.

The first fix also began the wait again for one who had answered and was waiting for her facets, whenever her quiet link was heard from. A move then took 9 s, and `late.rs` failed.

**What is left.** An outage that, with the trip after it, keeps her link silent for a whole 4 s.

A move now [waits for such a holder](../waiting-for-direct-senders.md) for as long as her session lasts, and this fix has gone.

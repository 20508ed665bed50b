# 4.66: a call that crossed a move's break had an unknown outcome

**Found by** `posts_and_alarms_take_effect_once_while_their_sender_and_receiver_move`, which failed in 8 runs of 196 on crowded cores.

**How it showed.** A caller who followed a moving tenant got `OutcomeUnknown`, where a move gives `NotDelivered`.

**Cause.** A break made every call unknown that had left. That included one which had not reached the host when it broke the session, and so could never start. This rests on reading and on the staged test: no failed run was traced.

**Fix.** Break names the highest batch that its sender has seen. Calls in later ones fail as `NotDelivered`, unless a first flight is in doubt. The test then passed 227 runs of 227.

**Test.** `a_call_that_crosses_the_break_of_its_session_is_known_not_to_have_run` in the simulator's `races/stops.rs`.

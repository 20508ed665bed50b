# 4.1181: a reference whose guard a move had ended took one more message

**Found by** the random test for 4.1171.

**How it showed.** A steady sender's last one-way message was accepted after the cut, and lost, if his reference had come in through a share.

**Cause.** A guard's break is told only when no earlier message can start. Until then the reference is a promise that can only fail, and that was open.

**Fix.** It is shut if the guard's gate is, so it refuses the message. That costs nothing else.

**Test.** `nothing_that_is_accepted_behind_a_leaving_gate_is_lost_by_whatever_way_its_reference_came` in `tests/durable/following/mixtures.rs`, by the ways `Deposited` and `Guarded`.

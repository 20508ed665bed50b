# 3.37: an async method passed on what a panic had undone

**Found by** a model reading the journal for faults that the README did not list.

**How it showed.** A turn sent a new level into a channel, and panicked. An async method of the same object had been waiting there. It sent that level to another object, and saved it.

**Cause.** Beside a panic, only such a method's answer was withheld.

**Fix.** Its waker notes which step has woken it. If that step panics, the method's later steps and messages fail, and its caller is told. A wake by unwinding does not count, so a method whose channel is merely dropped can still refund.

A model testing that fix beat it with a burst: an earlier turn had already taken the waker. So now a method that any step of its object has ever woken fails at the next undone change.

**Cost.** That can end a listening method between two steps though it had not looked, as a crash can.

**Still open.** A method that no step has woken, and that finds the value in the channel later, loses only its answer. To the node it looks like the manual's transfer: a step, a wait, and another step.
Failing both would let anybody's panic lose that transfer's refund, which `a_writers_panic_stops_no_refund_and_no_answer_shows_its_change` forbids.

**Tests.** `an_async_method_neither_sends_nor_saves_what_a_panicking_turn_told_it`, `nor_does_one_that_is_still_busy_with_what_an_earlier_turn_told_it`.

# 3.37: an async method passed on what a panic had undone

**Found by** a model reading the journal for faults that the README did not list.

**How it showed.** A turn sent a new level into a channel, and panicked. An async method of the same object had been waiting there. It sent that level to another object, and saved it.

**Cause.** Beside a panic, only such a method's answer was withheld.

**Fix.** Its waker notes which step has woken it. If that step panics, the method's later steps and messages fail, and its caller is told. A wake by unwinding does not count, so a method whose channel is merely dropped can still refund.

**Rejected.** Doing that to every async method beside a panic would let anybody's panic cut a transfer in two.

**Still open.** A method that was waiting for something else, or that an earlier turn had already woken, and finds the value in the channel later, loses only its answer. Nothing shows that it has looked.

**Test.** `an_async_method_neither_sends_nor_saves_what_a_panicking_turn_told_it`.

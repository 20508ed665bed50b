# 3.37: an async method passed on what a panic had undone

**Found by** a model reading the journal for faults that the README did not list.

**How it showed.** A turn sent a new level into a channel, and panicked. An async method of the same object had been waiting there. It sent that level to another object, and saved it.

**Cause.** Beside a panic, only such a method's answer was withheld.

**Fix.** Its waker notes which step has woken it. If that step panics, the method's later steps and messages fail, and its caller is told. A wake by unwinding does not count, so a method whose channel is merely dropped can still refund.

A model testing that fix beat it with a burst: an earlier turn had already taken the waker. So now a method that any step of its object has ever woken fails at the next undone change.

**Cost.** That can end a listening method between two steps though it had not looked, as a crash can.

**What that left.** A method that no step has woken, and that finds the value in the channel later, loses only its answer. To the node it looks like the manual's transfer: a step, a wait, and another step.
Failing both would let anybody's panic lose that transfer's refund, which `a_writers_panic_stops_no_refund_and_no_answer_shows_its_change` forbids.

**Tests.** `an_async_method_neither_sends_nor_saves_what_a_panicking_turn_told_it`, `nor_does_one_that_is_still_busy_with_what_an_earlier_turn_told_it`.

## The rest

Nothing shows when a method looks into a channel, so the rule now goes by the type. If an `Unsaved` field may hold a channel, an undone change ends every async method that began before it.
A field is cleared if all that is inside its standard containers is data, or has nothing to drop, as an `Instant`. The search runs only after a panic.

Alone, that would let anybody's panic lose a refund in any object that also has a long poll. So `Watch<T>` came with it: a saved field that shows a value only once it is saved, as a `Log` does. The refund's test now uses that, and is otherwise the same.

| Option | Why not |
|---|---|
| End the methods of any type with an `Unsaved` field | That was the prototype. A cache would cost a refund. |
| End only those whose steps return more than data | A closure can also capture one end of a channel, and leave it in the object. |

The error no longer has the word "undone", by which the audit knows a call whose own change is gone.

**Tests.** `a_method_that_no_step_has_woken_saves_nothing_that_a_panic_left_in_a_channel`, `a_watcher_gets_each_saved_value_and_none_that_is_undone`.

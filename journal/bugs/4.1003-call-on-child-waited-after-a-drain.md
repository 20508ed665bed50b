# 4.1003: a call on a saved object's plain child waited for ever after a drain

**Found by** a model trying to break the fix of 4.926.

**How it showed.** A saved object had returned a plain one, with a method that waits. After a drain that call had no answer, though its reference had broken.

**Cause.** [4.927's fix](4.927-calls-waited-after-a-drain.md) answered a call only by dropping its method, which a plain object's must not be.

**Fix.** Any async call that came through a term's gate fails when that term ends. The method runs on, and its answer would have been withheld.

**Test.** `a_call_to_a_method_that_waits_is_answered_when_the_term_ends` in `crates/grano/tests/durable/following/cutting.rs`.

**Cost.** [Three small allocations](../gates-and-tickets.md#the-fixes-costs) for each async call to a plain object through a ticket.

# 4.1002: a drain left half a change in an object that the program held

**Found by** a model trying to break the fix of 4.926.

**How it showed.** A program kept an object that it had given to `mint_for`. A drain dropped a transfer half way, and the program went on reading drawers that did not add up. That fix had caused it.

**Cause.** Its methods ended like an instance's, but it stayed in service like a plain object.

**Fix.** It is an instance in both respects: all its methods end with its term, the program's own too, and it is dropped before anything else can start. One whose type allows copies, or that another peer holds, is a plain object in both. See [which methods end](../the-cut-strands-nothing.md#which-methods-end).

**Test.** `an_object_in_hand_ends_with_its_term_and_shows_no_half_of_a_change` in `crates/grano/tests/durable/following/cutting.rs`.

**Cost.** The program's reference fails as soon as its tenant has left, and not only once it is back.

# 5.14 A new item got the fields of an equal one that had left

**Found by** a model testing the fix of 5.4.

**How it showed.** Older code took a payment of 5 from the front of a queue, and added another of 5 at the back. That got the first one's payee.

**Cause.** A list's item is known by its value, so the change passed for a reordering.

**Fix.** `state/order.rs` refuses a change after which the items have only gone round. That is what a queue or a sliding window does.
A `Vec` is spared if it ends up sorted by some field, because a third of all sorts of three items are rotations, and so is every sort of two.

Any reordering at all could be made of removals and equal additions. Refusing them all would end that, and break the promise that
older code can reorder a list. So an equal item that is put elsewhere in the list still counts as the same one, which
[5.4](5.4-misplaced-fields.md) shows that nothing can see.

**Cost.** Older code cannot rotate a list whose items have unknown parts, as a round robin does.

**Tests.** `fidelity/moves.rs`: `a_new_item_does_not_pass_for_an_equal_one_that_has_left_the_queue`; `fidelity/model.rs`.

# 5.4 Older code gave unknown parts to the wrong item

**Found by** a model testing the Rust library.

**How it showed.** Older code changed another field, and a list's unknown variants shifted, or a set's were dealt out at
random, so banned users became owners. A row that was moved onto another took that one's new fields.

**Cause.** Stored and loaded items were paired by all their scalars, the unknown names included, and what was left was
paired in order. A removed row was not noted as having left its place, nor was any struct inside a removed one.

**Fix.** `state/pairing.rs` knows an item by the scalars that loading left alone. Order counts only in a `Vec`, a
`VecDeque` or a tuple, and an item with an unknown part and no certain partner makes the record unchangeable. A save notes
everything that leaves with a removed value.

Four more guesses of the kind went too. Items that differ only in unknown parts kept their order when their list was
reversed or added to (`state/was.rs`). A tagged variant's fields went to another variant with the same known ones. A
number's digits stayed behind when it moved. And a row that already had unknown fields did not count as written.

The direction was one more check before each commit. The pairing at load is where the guess was, and a check that used the
same pairing would have agreed with it, so the graft itself fails instead.

**Cost.** Those changes are now refused. In return a struct in a tuple can be edited.

**What is left.** Older code that swaps two values which it reads as equal has changed nothing that can be seen, and one
that swaps two structs and edits both looks as if it had only edited them. Their unknown parts stay where they were.

**Tests.** `fidelity/rollbacks.rs`: `variants_stay_with_their_items`, `a_row_is_not_moved_onto_another`,
`items_that_look_alike_are_told_apart_by_their_order_or_not_changed`, `a_field_is_not_given_to_another_variant`; and
`fidelity/model.rs`.

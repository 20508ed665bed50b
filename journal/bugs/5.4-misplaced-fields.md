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

**Tests.** `fidelity/rollbacks.rs`: `variants_stay_with_their_items`, `a_row_is_not_moved_onto_another`,
`items_that_look_alike_are_told_apart_by_their_order_or_not_changed`, `a_field_is_not_given_to_another_variant`; and
`fidelity/model.rs`.

## A move that passed for an edit

That fix knew a moved value only while it was unchanged. A swap with two edits left the unknown parts behind, and so did
[5.13](5.13-moved-and-edited.md). The guess was that whatever a place holds now is what it held before, edited.

**Fix.** That is certain only while no other value of the type changes. So `state/rivals.rs` gathers all that a save changes,
removes or adds, at any depth and across rows. Two are rivals if their unknown fields differ, or if they hold members that only
look alike. An edit with rivals must keep a part that none of them has, and must have taken nothing from them. A table also
tells a row that was borrowed from one that was overwritten.

Rejected on paper:

- **Refuse any edit that has a rival.** No transfer between two accounts would work during a rolling upgrade.
- **Follow the addresses of heap buffers.** A clone has new ones, the allocator gives a freed one to the next string, and numbers have none.
- **Clear the clear cases first, and drop them as rivals.** That accepts a ranking in which each entry moves down and is renumbered.

**Cost.** Outside tables, two structs of one type cannot be edited in one call if no unchanged field tells them apart, or if one
gets a value that the other had. Rows are refused only if both are so. Objects with no unknown parts pay nothing.

**Tests.** `fidelity/moves.rs`. `fidelity/model.rs` now makes swaps, moves, replacements, additions and edits in one save, and
passed with 1,500 seeds.

## What no fix can reach

Take two structs that older code reads as equal, such as two `Seat { row: 1 }`. Swapping them changes no bit in memory, and the
compiler may leave the swap out: with `rustc -O`, a method that swaps two structs with no known fields and raises a counter is merged with one that only raises the counter. So a runtime that refused that method would have to refuse every change to an object with two such values,
and for ever in a program that has deleted a field outright, as every release's docs allow. The same holds for a struct that is moved and then has every field overwritten that told it from the one it replaced,
one of them with that one's value: the program is then the same as one that edits in place, which must work. A copy that is
written over another struct is such an edit too. Only a token inside each struct could tell, and the structs are the user's.

# 5.23 A struct that was moved over a borrowed row took its fields

**Found by** a model testing the core, with a fuzzer of its own: once in 5,803 accepted saves.

**How it showed.** Older code moved Ben from a list over Ann's row, through `get_mut`. In the newer code he had her `is_admin`.

**Cause.** A save that removes a struct and writes a row is refused, unless the row has itself dropped an unknown part. Ann's had: a variant. The second check then took the row for edited,
because a borrowed row needed only to keep one value that its rival lacked.

**Fix.** A borrowed row is not taken for edited if it has gained a value from a rival that is gone (`state/rivals.rs`). Dropping the first exception was rejected, since older code could then not prune the lists of two rows in one call.

**Cost.** Older code cannot remove a struct and give one of its values to a borrowed row of that type in one call, if their unknown fields differ.

**Test.** `fidelity/moves.rs`: `a_struct_is_not_moved_over_a_borrowed_row`.

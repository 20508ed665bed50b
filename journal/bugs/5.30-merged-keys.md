# 5.30 An untagged key turned into another key of its map

**Found by** a model testing the core.

**How it showed.** A map with the keys `A { x: 1 }` and `B { x: 1, y: 2 }` arrived with one entry, `A` with `B`'s value, and no error. So did `Some(B(None))`, as `Some(A(None))`.

**Cause.** The sender objects if a type has lost one variant in its copy and gained another. `B` was read as `A`, but the map then merged the two, so nothing was gained.
In the second case the decoder for a `Some` that holds nothing made no notes.

**Fix.** The decoder counts each variant as it is read, before any map has seen it (`codec/types.rs`, `codec/census.rs`). Objecting to a loss alone would refuse every list that is filtered on purpose.

**What is left** is [5.7](5.7-same-bytes.md#what-is-left)'s: the decoder is not told of a key that is in an `Option`, a `Box` or a buffered type.

**Tests.** `fidelity/variants.rs`: `a_key_that_would_turn_into_another_key_is_refused` and `a_variant_that_holds_nothing_is_refused_in_an_option`.

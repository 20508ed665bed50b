# 5.37 A number that fitted a later variant was refused

**Found by** a model testing the fix of [5.24](5.24-infinite-f32.md), which caused it. No release had it.

**How it showed.** An untagged enum had a variant with an `f32`, and a later one with a `serde_json::Number`. `1e300` in the later one was `Invalid` as an argument, and `Failed` as a result.

**Cause.** The check took only the expectation "f64" for another taker of the number. A hand-written visitor words its own, and is given the stand-in as text. My first fix missed the second part.

**Fix.** Every expectation counts as a taker, but for those of serde's own that take no float.

**Cost.** An overflow is missed beside any other type's variant, which is part of what is left of 5.24.

**Test.** `fidelity/narrowing.rs`: `it_arrives_in_a_later_variant_that_reads_numbers_by_hand`.

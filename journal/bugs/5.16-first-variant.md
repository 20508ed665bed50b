# 5.16 An untagged enum's first variant arrived as a later one

**Found by** a model testing the clients.

**How it showed.** `Exact(9007199254740993)` of `enum Amount { Exact(i128), Approximate(f64) }` arrived as a rounded `Approximate`, and the call succeeded.

**Cause.** The sender read back only later variants. But serde cannot read an `i128` in an untagged enum, so the first variant failed to read itself.

**Fix.** Every variant is read back. [5.7](5.7-same-bytes.md#in-calls) has the method and the cost.

**Test.** `fidelity/variants.rs`: `a_first_variant_that_would_arrive_as_a_later_one_is_refused`.

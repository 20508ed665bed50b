# 5.34 Arguments with no untagged enum were refused as look-alikes

**Found by** a model testing the fix of [5.7](5.7-same-bytes.md#in-calls) for calls, which caused it.

**How it showed.** A struct with a flattened part was refused if a field beside that was `skip_deserializing`, was tidied to `None`, or got a default. So was a tagged enum in a `skip_deserializing` field.

**Cause.** A flattened variant shows only in its keys, so the keys that held anything were such a struct's shape. And a tagged variant is a struct with a shape of its own.

**Fix.** Only a key that the copy lacks altogether counts. A field that its struct does not read is left out of the comparison (`codec/census.rs`).

**What is left.** A field that is dropped on purpose *and* skipped when empty is a key that the copy lacks. Its serializer calls are those of a flattened `Signed { text, by }` that arrives as `Note { text }`.
One rule must serve both, and a refusal loses nothing. A tagged enum in a `skip_deserializing` field is also still refused inside a buffered or flattening type, whose fields serde does not list.

**Tests.** `fidelity/variants.rs`: `a_field_that_is_dropped_or_filled_in_beside_a_flattened_one_is_not_refused`; and the expected failure `flattened_field_refused.rs`.

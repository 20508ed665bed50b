# 5.24 A large number arrived in an `f32` as infinity

**Found by** a model testing the clients, as a lead.

**How it showed.** A dynamic caller gave `1e300` for an `f32` parameter, and the method got infinity.

**Cause.** serde narrows with `as`, and the decoder passed the number on unchecked.

**Fix.** In a message, a finite number that would become infinite is refused. Rounding stays, since JSON and OCapN have no other way to say `0.1`.
Saved state still loads, and keeps such digits as an unknown part.

In a tagged, untagged or flattened type serde narrows from its own buffer, and the decoder is never told the width. But the error type is still the decoder's, and serde tells it what was
expected when a value is of the wrong type. So a message in which such a number was buffered is read again with a `char` in that number's place, and is refused if an `f32` was wanted there (`codec/floats.rs`).

An untagged variant that wants an `f32` may be one that fails anyway. So if the plain reading got over any fault, the number is refused only if nothing else would take it.

**What is left.** Each reading tests one number, since the first error ends it. Testing all would let a 34 kB message cost 128 MB of reading, and refusing the untested would break a list of `f64::MAX`.
So only the first 16 are tested. And a number is let through if the value has an untagged variant that failed, and another variant would take an `f64` or anything in its place.

| Rejected on paper | Why |
|---|---|
| Count the infinities in the decoded value | That needs `Serialize`, which a result's reader and `Value::to` do not have. |
| Read the processor's overflow flag | Rust does not define it, and a variant that is not taken sets it too. |

**Cost.** A value with such a number in a buffered part is read up to 17 more times, and at most twice more if it is over 512 kB. Its `Deserialize` and `Drop` run each time.

**Tests.** `fidelity/calls.rs`: `a_number_that_does_not_fit_is_refused`; `fidelity/narrowing.rs`; and for what is left, the expected failure `tagged_float_overflows.rs`.

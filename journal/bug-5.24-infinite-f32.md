# 5.24 A large number arrived in an `f32` as infinity

**Found by** a model testing the clients, as a lead.

**How it showed.** A dynamic caller gave `1e300` for an `f32` parameter, and the method got infinity.

**Cause.** serde narrows with `as`, and the decoder passed the number on unchecked.

**Fix.** In a message, a finite number that would become infinite is refused. Rounding stays, since JSON and OCapN have no other way to say `0.1`.
Saved state still loads, and keeps such digits as an unknown part.

**What is left.** In a tagged, untagged or flattened type serde narrows from its own buffer, where the decoder is never told the width.

**Test.** `fidelity/calls.rs`: `a_number_that_does_not_fit_is_refused`.

# 5.9 A reference in a newtype in a tagged enum arrived as a list

**Found by** a model testing the Rust library.

**How it showed.** In `struct Body(Value)` inside a `#[serde(tag)]` enum, a reference, a symbol or an error arrived as a
list of a number and bytes, with no error.

**Cause.** The decoder presents an extension as a newtype around its type and its data. serde buffers a tagged enum, and
then gives that newtype to `Body`.

**Fix.** The decoder gives an `i8` for nothing but an extension's type, and serde's buffer keeps the width, so `Value`
knows the pair without its wrapper. The finder's sketch, a map with a private key, would have let a struct whose fields
all have defaults accept a reference in silence.

**Test.** `fidelity/calls.rs`: `a_dynamic_value_survives_a_newtype_in_a_tagged_enum`.

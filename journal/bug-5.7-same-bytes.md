# 5.7 An untagged variant came back as another

**Found by** a model testing the Rust library.

**How it showed.** A change from the untagged `User(7u32)` to `Team(7u64)` was acknowledged, and loaded as `User(7)`.

**Cause.** A save was checked only if its bytes had changed.

**Fix.** It is also checked if the hash of the value in memory has changed, which sees types.

Two variants of the very same type differ only in `mem::discriminant`, which needs a sized type, and a serializer is given none. The decoder is, for each field,
item and row. So loading the copy notes a discriminant function for each type that serde buffers, by type id (`codec/types.rs`), and the comparison
is made again with those. [rounded-damaged-and-unseen.md](rounded-damaged-and-unseen.md) had feared for `Cow`, but that is not buffered.

A newtype does not tell the decoder what it holds, but a derived one can also be read as a tuple of one, which does. So a record with a buffered part in a newtype is loaded once more, in that way.

A call's sender has each argument as a sized type, and the macro knows that it is `Deserialize`. If that is an untagged enum in any variant but its first, the sender
reads it back and compares discriminants (`codec/untagged.rs`). That also catches `{ text, by }` being read as an earlier `{ text }`.

**What is left.** The decoder is never told the type inside an `Option`, a `Box` or a lock, and does not run inside a buffered type. There
`Debit(5)` makes exactly the serializer calls of `Credit(5)`, and nothing else is called with its type.

An enum inside an argument, or in a result, is not checked either. A struct variant makes the calls of a struct, so finding one would take reading back every argument that is not plain data.
That runs `Deserialize` and `Drop` at the sender, which every release has said that it does not do. A result need only be `Serialize` at its host. Neither was tried.

Refusing the type was rejected on paper. Spoiling the value makes each variant say what it expected, and twins say the same. But so do `Email(Email)` and
`Name(String)`, which work, because the first validates its text.

**Cost.** Two more hashes of each saved record that has a buffered part, one more load if that is in a newtype, and one `unsafe` cast. An argument that is a later untagged variant is encoded twice and
decoded once at its sender, and is refused even where the earlier variant would have done, as `Small(7)` for `Big(7)`.

**Tests.** `fidelity/saves.rs`: `a_change_to_another_value_with_the_same_bytes_is_refused` and `the_second_of_two_untagged_variants_of_one_type_is_refused`;
`fidelity/calls.rs`: `an_argument_that_would_arrive_as_another_variant_is_refused`.

# 5.7 An untagged variant came back as another

**Found by** a model testing the Rust library.

**How it showed.** A change from the untagged `User(7u32)` to `Team(7u64)` was acknowledged, and loaded as `User(7)`.

**Cause.** A save was checked only if its bytes had changed.

**Fix.** It is also checked if the hash of the value in memory has changed, which sees types.

Two variants of the very same type differ only in `mem::discriminant`, which needs a sized type, and a serializer is given none. The decoder is, for each field,
item and row. So loading the copy notes a discriminant function for each type that serde buffers, by type id (`codec/types.rs`), and the comparison
is made again with those. [rounded-damaged-and-unseen.md](../rounded-damaged-and-unseen.md) had feared for `Cow`, but that is not buffered.

A newtype does not tell the decoder what it holds, but a derived one can also be read as a tuple of one, which does. So a record with a buffered part in a newtype is loaded once more, in that way.

## In calls

The first fix read back only an argument that was itself a later variant. A model testing the clients then found 5.16: serde cannot read an `i128` in
an untagged enum, so the *first* variant `Exact(9007199254740993)` arrived as a rounded float. Nested enums and results had never been tried.

**Fix.** The sender of an argument or a result reads it back, and compares (`codec/untagged.rs`). Three parts make that possible:

- **Which types.** Reading back every struct would run `Deserialize` and `Drop` at each sender. `codec/scout.rs` instead steers a type's `Deserialize` into each of its parts and fails it there,
  once for each thread. Only a type that asks for a part with no type, or hides one behind a key or an item of the program's own, is read back.
- **Which differences.** A save's fingerprint would refuse a field that is trimmed or `skip_deserializing`, which calls have always allowed. `codec/census.rs` counts each type's shapes in the value and in the copy, and
  objects only if a type has lost one shape and gained another. That needs no pairing of a set's items.
- **Results.** A host needs only `Serialize`, so the macro asks whether the type is also `Deserialize`. `Reply::later` has no such bound, so its method leaves the reader in a table, by type.

A wrong guess: that question was to answer "no" for a result that borrows. It compiles to "`Deserialize` is not general enough", so a type that names a lifetime is not asked.

## What is left

Two variants of the very same type, in an `Option`, a `Box`, a lock, a `transparent` type or a buffered one. The decoder is never told the type inside those. There `Debit(5)` makes exactly the serializer calls of `Credit(5)`.
So do two flattened variants that write the same fields, since serde gives the flattening serializer no name and no skipped field.

| Tried | Outcome |
|---|---|
| Reach `mem::discriminant` from a serializer's `T: ?Sized`, through a trait object's `where T: Sized` method and a `transmute` | The prototype told the twins apart in an `Option`. But it is undefined behaviour, and it saw nothing through a `Box` or a list's `&T`, which never show their content to a serializer. |
| Refuse the type (on paper) | Spoiling the value makes each variant say what it expected, and twins say the same. But so do `Known(Code)` and `Other(u16)`, which work, because the first validates its number. It would also refuse every `Credit`. |

**Cost.** Two more hashes of each saved record that has a buffered part, one more load if that is in a newtype, and one `unsafe` cast. Each argument and result costs one look-up in a thread's table. One with a tagged, untagged or
flattened part is also decoded and walked twice at its sender, and is refused even where the earlier variant would have done, as `Small(7)` for `Big(7)`. On a busy machine, a result of 100,000 tagged items took 340 ms, against 83 ms in 0.2.0.

**Tests.** `fidelity/saves.rs`: `a_change_to_another_value_with_the_same_bytes_is_refused` and `the_second_of_two_untagged_variants_of_one_type_is_refused`;
`fidelity/calls.rs`: `an_argument_that_would_arrive_as_another_variant_is_refused`; and `fidelity/variants.rs`.

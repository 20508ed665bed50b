# 5.7 An untagged variant came back as another

**Found by** a model testing the Rust library.

**How it showed.** A change from the untagged `User(7u32)` to `Team(7u64)` was acknowledged, and loaded as `User(7)`.

**Cause.** A save was checked only if its bytes had changed.

**Fix.** It is also checked if the hash of the value in memory has changed, which sees types.

Two variants of the very same type differ only in `mem::discriminant`, which needs a sized type, and a serializer is given none. The decoder is, for each field,
item and row. So loading the copy notes a discriminant function for each type that serde buffers, by type id (`codec/types.rs`), and the comparison
is made again with those. [rounded-damaged-and-unseen.md](rounded-damaged-and-unseen.md) had feared for `Cow`, but that is not buffered.

**What is left.** The decoder is never told the type inside an `Option`, a newtype, a `Box` or a lock, and does not run inside a buffered type. There, and in
a call, `Debit(5)` makes exactly the serializer calls of `Credit(5)`. A call's sender cannot load a copy either: a parameter's type need only be `Serialize` there.

Refusing the type was rejected on paper. Spoiling the value makes each variant say what it expected, and twins say the same. But so do `Email(Email)` and
`Name(String)`, which work, because the first validates its text.

**Cost.** Two more hashes of each saved record that has a buffered part, and one `unsafe` cast.

**Tests.** `fidelity/saves.rs`: `a_change_to_another_value_with_the_same_bytes_is_refused` and `the_second_of_two_untagged_variants_of_one_type_is_refused`.

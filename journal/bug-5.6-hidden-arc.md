# 5.6 A change through a hidden `Arc` could go unsaved

**Found by** a model reading the documents, which admitted it.

**How it showed.** `#[serde(transparent)] struct Shared(Arc<Mutex<u64>>)` is not refused. If a task changed one in a row,
methods showed the new value and a restart brought back the old.

**Cause.** A row was hashed when it was lent and again afterwards, so a change from before the loan was never seen.

**Fix.** A table keeps each row's hash from its last save, and compares a lent row with that. Whatever a method can see
is now saved before its reply leaves, as it already was outside tables.

**What is left.** A change that a task makes, and that no method ever sees, is not saved. Nobody has been told of it
through the object. Refusing the type is not possible: `transparent`, `flatten` and `untagged` call the inner
`Serialize` directly, as `Arc` and `Mutex` do, so a serializer or a deserializer gets exactly the calls that a `u64`
makes, and `Arc<Mutex<_>>` has the auto traits of `Box<Mutex<_>>`.

**Cost.** By its layout, 35 to 75 bytes of memory for each row that is not plain data, and one hash of it at a load and at a save.

**Test.** `fidelity/cells.rs`: `a_change_that_came_through_a_hidden_arc_is_saved_before_it_is_shown`.

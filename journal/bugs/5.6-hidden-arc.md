# 5.6 A change through a hidden `Arc` could go unsaved

**Found by** a model reading the documents, which admitted it.

**How it showed.** `#[serde(transparent)] struct Shared(Arc<Mutex<u64>>)` is not refused. If a task changed one in a row,
methods showed the new value and a restart brought back the old.

**Cause.** A row was hashed when it was lent and again afterwards, so a change from before the loan was never seen.

**Fix.** A table keeps each row's hash from its last save, and compares a lent row with that. Whatever a method can see
is now saved before its reply leaves, as it already was outside tables.

A change that no method saw was still lost, so the type is now refused. `transparent` calls the inner `Serialize` directly, as `Arc` and `Mutex` do, so
serde shows only a `u64`. But the wrapper's layout shows: it is one pointer wide, has a destructor, and never gives its name (`codec/types.rs`,
`state/sharing.rs`). A serializer gets a collection's items by reference, so their layout is noted while the copy is decoded.

Saving at each sweep and at shutdown was rejected on paper. Once the object has idled out, the task's `Arc` is no longer the object's, and the loss is back.

**What is left.** An `Arc` behind `flatten` or `serialize_with`, or in a larger type that is untagged or written by hand. A serializer then gets
exactly the calls that a plain field makes, from a type whose layout a `String` could have, and `Arc<Mutex<_>>` has the auto traits of `Box<Mutex<_>>`.

A prototype tried the last thing that a serializer is given, each part's address, and took a part outside its parent for a shared one:

| Type | Its parts are | Should be |
|---|---|---|
| A flattened `Arc<Mutex<Struct>>` | outside | refused |
| A flattened `Box<Struct>`, with the same size, calls and type names | outside | accepted |
| A hand-written map with a computed entry | outside | accepted |
| A flattened `Arc<Mutex<BTreeMap>>`, which looks just like a boxed map | outside, as any map's are | refused |
| An untagged variant with an `Arc<Mutex<u64>>`, which looks just like a `Box<u64>` | passed by value | refused |

It would have made working programs' objects unchangeable, and still missed two of the three. So no rule can refuse these alone, and no save can follow an `Arc` once its object has left memory.
No call acknowledges such a change, and one that a method has shown is saved.

**Cost.** A transparent wrapper around a `Box` or a harmless `Arc` is refused as well, and so is another crate's pointer-sized string. By its layout,
35 to 75 bytes of memory for each row that is not plain data, and one hash of it at a load and at a save.

**Tests.** `fidelity/cells.rs`: `a_lock_in_an_arc_is_refused_behind_a_transparent_type` and `a_change_that_came_through_a_hidden_arc_is_saved_before_it_is_shown`.

# 5.5 A rename and a rollback left an object that never loaded

**Found by** a model testing the Rust library.

**How it showed.** Version 2 renamed `mail` to `email` with `alias`. Version 1 ran again and saved. Version 2 then failed
with "duplicate field `email`".

**Cause.** Version 1 wrote its own `mail`, at its default, beside the `email` that it carried.

**Fix.** A record now ends with the names that its writer reads and never writes (`state/names.rs`). Older code leaves such
a field out while it has its default, and is refused a change to it. A record that already has both names loads if they are
equal or one is the default (`state/renamed.rs`). Otherwise it stays as it is, and the error names the field.

The finder's sketch was to treat so every field that the record lacks, in any struct with unknown fields. That needs no
names, but refuses a program that has deleted one field and added another, and a rollback that sets a field which is skipped
when empty. serde does not show the aliases in a type that it buffers, so the sketch applies there. The seeded test then showed skipped fields being refused in such types, so those are listed too.

**Cost.** The names take their length in each record that has any. Earlier releases ignore them. After a rollback, a field
that the newer code has removed cannot be changed beside a new one. In a tagged, untagged or flattened type,
a new field cannot be set beside one that was deleted outright, until that one is declared.

**A wrong guess.** The first fix let older code write its field if the unknown one's value was of another sort, or `None`. A model testing
that fix set `Some(false)` beside a renamed `None`, and the object never loaded. Values now play no part. A record that was left so loads, since
`Some(0)` now counts for more than `None`.

**What is left.** A record from format 1 or 2 lists no names until its program saves it again, and nor does one that was saved without the `alias`.
Older code can write both names there. Such a record is byte for byte that of a program which deletes one field and adds another, as those releases' docs
allow, so a refusal would break that program on all its data. Letting the later write win was rejected too: older code saw a default, so `visits += 1` would
turn 50 into 1 in silence. Nor does the folder show which version is the older, since those releases recorded no types.

So what is left is a refusal, and no loss. Both values are kept, the error names the field, and a version that declares both loads and merges them.
`two_values_of_one_field_are_both_kept_until_a_version_merges_them` shows that.

**Tests.** `fidelity/rollbacks.rs`: `a_renamed_field_survives_and_its_former_name_is_not_written` and
`a_field_that_is_stored_under_both_names_loads_if_one_is_only_its_default`.
`a_field_may_be_added_or_renamed_while_another_is_deleted_outright` guards against refusing too much.
`a_field_that_changed_its_type_with_its_name_is_not_written_under_both` shows the wrong guess.

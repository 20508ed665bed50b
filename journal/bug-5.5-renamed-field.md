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
when empty. serde does not show the aliases in a type that it buffers, so the sketch applies there, if the two values are
of like types. The seeded test then showed skipped fields being refused in such types, so those are listed too.

**Cost.** The names take their length in each record that has any. Earlier releases ignore them. After a rollback, a field
that the newer code has removed cannot be changed beside a new one of a like type. In a tagged, untagged or flattened type,
a new field cannot be set beside one of a like type that was deleted outright, until that one is declared.

**What is left.** Older code can still write both names with two real values: in a record that an earlier release wrote,
which lists none, or if the field changed its type along with its name. A version that declares both fields loads that.

**Tests.** `fidelity/rollbacks.rs`: `a_renamed_field_survives_and_its_former_name_is_not_written` and
`a_field_that_is_stored_under_both_names_loads_if_one_is_only_its_default`.
`a_field_may_be_added_or_renamed_while_another_is_deleted_outright` guards against refusing too much.

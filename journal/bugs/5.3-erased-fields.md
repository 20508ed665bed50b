# 5.3 Older code erased fields and tables that it did not know

**Found by** a model testing the Rust library, and by another that followed users' reports.

**How it showed.** After a rollback, one save of a counter erased the newer version's fields, with no error. It took a
`#[serde(default)]` table that the record lacked, or an `Instant` saved as its age, or a struct that the older code
skipped at its default.

**Cause.** A field counted as unknown only if the record loaded as the very same value with that field spoiled. When the
experiment could not say so, for whatever reason, the field was dropped. And nothing looked inside a field that was read
and not written.

**Fix.** Finding and placing are now two steps, and the second accounts for all that the first found.

- `codec/survey.rs` notes what the type ignores while it loads. That is exact, at any depth, and takes no second load.
- Only what serde buffers is still spoiled (`state/unread.rs`). A field there was read if spoiling it makes the load meet
  one more error, even one that it gets over. That does not depend on the value being steady.
- `state/graft.rs` gives each unread part a place, or the record cannot be changed. A skipped field that holds one is
  kept whole. A struct that would become skipped is refused, since `codec/outline.rs` shows that it is in no `Option`.
- An empty default table gets its id as it loads, so it is encoded the same way before and after a save.

Comparing values with their unsteady parts masked was rejected on paper: an age in milliseconds looks steady most of the time.

**Cost.** A migration that reshapes a struct which has a field that nothing reads cannot save until the field is declared.
Nor can code that filters such a struct out of a set as it loads. Both used to drop the field.

**A second cause.** Inside a buffered type, only 16 to 256 kinds of part were tried, and the rest counted as read. A flattened map of 400
fields did not survive a rollback. Trying all is quadratic, and no one load can show that a single part among many read ones is unread. So now:

- All suspects are first spoiled together, however many.
- A large map is tried as a whole, by giving it one more key. A struct passes over that. A collection does not, so its entries need no tries.
- If there are still too many, the record cannot be changed. That costs a migration which alters thousands of small maps with different keys inside a buffered type.

**Tests.** `fidelity/rollbacks.rs`: `a_table_that_newer_code_has_removed_or_renamed_erases_nothing`,
`a_value_that_is_written_differently_each_time_erases_nothing` and
`a_struct_that_is_skipped_at_its_default_keeps_its_new_fields`. `fidelity/model.rs` moves random data between two versions.
For the second cause, `unknown_fields_are_kept_however_many_a_flattened_type_has` and `a_migration_of_a_large_map_in_a_tagged_type_drops_no_unknown_field`.

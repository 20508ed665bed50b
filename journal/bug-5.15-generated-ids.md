# 5.15 A generated id changed at every start

**Found by** a model testing the fix of 5.8.

**How it showed.** A row gained `#[serde(default = "new_id")]`, in a tuple struct, or in a tagged enum that also lost a field outright. Each start showed another id.

**Cause.** Only a named field counted as added. And where the save of the id was refused, the object was served without it. A migration that made up an id
had the same fault.

**Fix.** A tuple's new fields count. A record that loading has reshaped is loaded again, and saved if the two differ. If that save is refused and two loads
differ, the object does not load, and the error names the field to declare. In a tagged enum the unknown field may be the id under a newer name, so writing
both could leave a record that the newer code never loads.

Copies that were loaded to test the state also replaced what was known of its rows, though their defaults were others. They no longer do.

**Cost.** One more load of each record that a migration reshapes. An object that used to load with an unsteady id now waits for `#[serde(default, skip_serializing)]` on the deleted field.

**Tests.** `fidelity/rollbacks.rs`: `what_a_tuple_gains_or_a_migration_makes_up_is_saved_before_it_is_shown` and `a_default_that_was_made_up_and_cannot_be_saved_is_not_shown`.

# 5.15 A generated id changed at every start

**Found by** a model testing the fix of 5.8.

**How it showed.** A row gained `#[serde(default = "new_id")]`, in a tuple struct, or in a tagged enum that also lost a field outright. Each start showed another id.

**Cause.** Only a named field counted as added. And where the save of the id was refused, the object was served without it. A migration that made up an id
had the same fault.

**Fix.** A tuple's new fields count. A record that loading has reshaped is loaded again, and saved if the two differ. If that save is refused and two loads
differ, the object does not load.

In a tagged enum the unknown field may be the id under a newer name, so writing both could leave a record that the newer code never loads. The first attempt
left the id out, and refused the load if a copy got another. The finder's script still failed: its id was the process's, and so the same in every copy. Now
any default that is left out, and is not blank, is parked under a key that no type has (`state/parked.rs`). Code that can load it under its own name gets it back.

Copies that were loaded to test the state also replaced what was known of its rows, though their defaults were others. They no longer do.

**Cost.** One more load of each record that a migration reshapes. Two or more for a record with a parked default. Earlier releases take that for an unknown field.

**Tests.** `fidelity/rollbacks.rs`: `what_a_tuple_gains_or_a_migration_makes_up_is_saved_before_it_is_shown`, `an_id_is_kept_beside_a_field_that_may_be_its_new_name` and `a_default_that_was_made_up_and_cannot_be_saved_is_not_shown`.

# 5.20 A time that a migration made up changed at every load

**Found by** a model testing the core.

**How it showed.** A migration turned a row's text into a struct with that text and the present second. Replies showed it, and a restart gave another.

**Cause.** A reshaped record was saved at once only if a second load differed from the first. Both fell in the same second.

**Fix.** A reshaped part is also saved if it has gained more values than it has lost (`state/graft.rs`). Saving every reshaped record was rejected: older code that reads a newer value
loosely would then destroy it merely by reading.

**Cost.** A migration that splits a value is also written at the first call, and not at the next change.

**What is left.** One that trades a value for one from a coarse clock, under the same field name, looks like any conversion. It is saved with the record's next change.

**Test.** `fidelity/rollbacks.rs`: `a_time_that_a_migration_adds_is_saved_before_it_is_shown`.

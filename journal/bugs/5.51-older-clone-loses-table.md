# 5.51: older code's clone lacked newer tables

**Found by** a model testing saved state.

**How it showed.** A release added a table. The older release took a checkpoint by `self.clone()`, with a `Rest` in the object, as the manual advises. The newer release's undo then erased the table, while a newer counter survived.

**Cause.** An unknown table stayed with the object, and its other unknown fields went into the `Rest`. So the value in memory did not own all that was stored for it. Likewise `*self = Self::default()` kept a newer table and dropped its counter.

**Fix.** If the object's own struct has a `Rest`, nothing is carried beside it. An unknown table then refuses the load, as it did in a nested struct.

**Rejected.** Carrying the rows in the `Rest`: a table of over 8 MiB would make every save fail.

**Cost.** Older code refuses such an object while the new table has rows. An object with no `Rest` still carries it. The check is in the older program, so it helps only once that is built with 0.5.0.

**Test.** `an_object_that_has_a_rest_is_refused_while_a_clone_would_lack_a_newer_table`.

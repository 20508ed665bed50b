# 14.9: a rotated log's reader waits for ever

**Found by** a model testing the operator's tools.

**How it showed.** A method ran `self.archive = mem::take(&mut self.lines)`. A reader got neither the new lines nor an error.

**Cause.** What wakes the readers moves with the value, and they fail only when that is dropped.

**Fix.** Each save and load notes a log's offset in its object. When that changes, its readers get what is saved, and then the same error as if it had been dropped.
At first they failed before the moving turn's own pushes had been saved, and so missed those. A model testing the fix found that.

**Not cured.** A log in a collection or a box has no such offset, nor has one in an object that is not saved. Its readers stay with the value.
Its address will not do, since a map shifts its entries. Nor will its path: a room that moves from one table to another is still the room that its readers asked for.

**Test.** `a_reader_gets_the_rest_of_a_log_that_has_left_its_field_and_then_an_error`.

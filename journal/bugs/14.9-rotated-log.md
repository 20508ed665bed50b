# 14.9: a rotated log's reader waits for ever

**Found by** a model testing the operator's tools.

**How it showed.** A method ran `self.archive = mem::take(&mut self.lines)`. A reader got neither the new lines nor an error.

**Cause.** What wakes the readers moves with the value, and they fail only when that is dropped.

**Fix.** Each save and load notes a log's offset in its object. When that changes, its readers get what is saved, and then the same error as if it had been dropped.
At first they failed before the moving turn's own pushes had been saved, and so missed those. A model testing the fix found that.

A log in a collection or a box has no such offset, and its address will not do, since a map shifts its entries. So its place is now a hash of the offsets and keys that lead to it. A list's index is no part of that.
A model then moved one into an `Unsaved` field, where no save meets it. So a log that comes to a place also tells the readers of the last one there.

**Cost.** A save hashes that for each item that could hold a log. A load encodes the rows of a table once, if they hold logs or tables. Readers of a room that moves to another key must follow it again.

**An object that is not saved** is never looked through, and Rust runs no code when a value moves. So the rule is that a reader follows the log and not the field, and `Log::take` sets one aside and ends its readers. `std::mem::replace` there still leaves them with the old log.
Comparing addresses at each push was not built: a map shifts its entries, and a new log that comes with its items has no push.

**Tests.** `a_reader_gets_the_rest_of_a_log_that_has_left_its_field_and_then_an_error`, `a_log_in_a_collection_ends_its_readers_when_it_is_set_aside_and_not_when_it_shifts`.
Also `a_log_that_is_taken_ends_its_readers_though_its_object_is_not_saved`.

**`mem::take` in an object that is not saved** was shown again on real processes. A log that lies in the object itself cannot shift, so `follow` now notes its address, and the next push or `follow` of another log there ends its readers.
The test is `so_does_one_that_is_moved_out_of_its_field_but_not_one_that_shifts_in_a_list`. It stays open for a log in a collection or a box, for one that an async method followed, and for a new log that comes with its items and gets no more.
Asking the runtime where the object lies failed, since a turn holds its lock. So a call of an object with room for a log costs two stores to a thread-local.

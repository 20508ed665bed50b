# 3.921: an upgrade dropped every alarm whose argument it had changed

**Found by** a model using the manual as a newcomer would.

**How it showed.** A release added a field to an alarm's argument. All nodes were ready, each alarm was listed as `Invalid` when it fell due, and a rollback brought none back.

**Cause.** The checks at a start read objects, and not stored posts. An alarm that did not fit counted as undelivered.

**Fix.** The macro gives each type a function that only reads a method's arguments. The load check reads all stored alarms and fallbacks with it, and so does a migration's trial, which leaves the earlier program able to start. One that does not fit waits. So that none waits for ever, `send` refuses a post to the object itself that its own program could not read. A post to another object that fits no method there is still undelivered and refunded: its receiver may be another program, and it would hold up its sender's queue for good.

**Tests.** `a_program_that_cannot_read_stored_alarms_says_so_and_leaves_them_for_one_that_can`, `deleting_their_object_ends_that_complaint` and `an_alarm_that_its_own_program_could_not_read_is_refused_at_once`.

**Cost.** An alarm's and a fallback's arguments are read once more when they are set, and at each start. A method cannot be removed until its last alarm has rung.

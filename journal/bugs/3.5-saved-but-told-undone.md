# A saved change was reported as undone

Models testing the Rust library, and recording a cluster under faults, found it.

A failed save gave its error to all later output, late answers of saved calls included. Each piece of output now knows whether its call made a lost change, could have seen one, or only forwards
(`parcel.rs`). Only the first is told "undone". `only_the_maker_of_a_change_that_cannot_be_saved_is_told_that_it_was_undone` shows it.

An object that changed and deleted itself had its last save refused, so its message was dropped, and it was gone. A method that is running during a deletion now counts as having come before it:
its output waits for the deletion to commit, in place of a save. That also covers one that asks another object to delete it. `an_object_that_changes_and_deletes_itself_answers_and_sends` shows it.

# An object of a dropped kind could not be deleted

**Found by** a model testing the operator's tools.

**How it showed.** `/readyz` failed until it was deleted, and `object delete` said that there was no such kind.

**Cause.** A deletion needed the type.

**Fix.** `Peer::delete_saved` goes by the saved name, and the command takes the type's name as `object list` shows it.

**Test.** `grano-cli/tests/cli/upgrades.rs`, `an_object_of_a_kind_that_was_dropped_can_be_deleted`.

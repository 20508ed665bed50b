# A force beside live keepers left two nodes serving one ledger

**Found by** a model testing the operator's tools.

**How it showed.** A home with no `keepers` in its file was forced while they ran. A revoked ticket worked at the keeper, and lines that it acknowledged vanished.

**Cause.** A member that was not running forgot who had called it.

**Fix.** A home does not go on alone within a lease of a keeper's call. A force now waits 4 s and not 3, because a follower first calls after 3 s of silence. Keepers that were cut off meanwhile stop once they hear of the new history.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_home_is_not_forced_on_alone_while_a_keeper_calls_it` and `keepers_that_went_on_beside_a_forced_home_stop_once_they_hear_of_it`.

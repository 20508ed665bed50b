# An old copy of `data` passed for the original

**Found by** a model testing the operator's tools.

**How it showed.** Revoked tickets worked again after an old `data` was moved into place before the node stopped, or after hot copies were put back on all three members.

**Cause.** The stop sealed whatever folder was at the path, with the count that it found there. A node with keepers kept no count in its witness.

**Fix.** The stop seals only the folder whose seal the start made, with the count of the store that was open. Every node counts in its witness, and a repair renews the count.

**Test.** `grano-cli/tests/cli/copies.rs`, `an_old_folder_that_is_put_back_under_a_running_node_revives_no_ticket` and `snapshots_that_are_put_back_on_every_member_revive_no_ticket`.

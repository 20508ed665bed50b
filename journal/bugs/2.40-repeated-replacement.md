# 2.40 A replacement that had finished unseen could not be repeated

**Found by** a model testing the operator's tools.

**How it showed.** `keeper replace` was ended with Ctrl-C, and the node finished the change. The repeat exited with 65, since the old key was no keeper's.

**Cause.** The command looked for the old keeper before it looked at the new one.

**Fix.** If the old one is in neither the file nor the ledger, and the new one is in both at that address, it succeeds and says that nothing was changed.

**Test.** `a_replacement_that_did_not_reach_the_file_is_finished_by_repeating_it`, in `grano-cli/tests/cli/keepers.rs`.

# 2.41 A repeated `keeper replace` succeeded though the new keeper had no copy

**Found by** a model testing the operator's tools.

**How it showed.** The file already named the new keeper, and the first command had said to repeat it. The repeat exited with 0, while that keeper was dead and held 80 kB of 85 MB. So did a command whose two keepers were swapped.

**Cause.** The fix of [2.40](2.40-repeated-replacement.md) took a keeper that is in both the file and the ledger for one whose change had finished.

**Fix.** That case succeeds only if the home serves, and sees the keeper in step within 5 s. Waiting for the copy, as a change does, was tried first: a keeper that once had it and is now dead would pass.

**Test.** `a_replacement_that_the_file_has_already_fails_unless_the_keeper_has_its_copy`, in `grano-cli/tests/cli/keepers.rs`.

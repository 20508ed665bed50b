# Two replacements at once both succeeded, and an interrupted one could not be finished

**Found by** a model testing the operator's tools.

**How it showed.** One of the two was never made. After a restart in the middle, the file kept the old keeper and the command refused to run again.

**Cause.** Any change of the membership was taken for one's own, and the file was trusted to say who the members were.

**Fix.** Replacements take turns, and succeed only if the membership is the one that was asked for. If it already is, the command waits for the copy. The file is written from the ledger's members.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_replacement_can_be_repeated_and_two_at_once_do_not_both_succeed`, and `grano-cli/tests/cli/keepers.rs`, `a_replacement_that_did_not_reach_the_file_is_finished_by_repeating_it`.

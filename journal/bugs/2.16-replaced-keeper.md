# A replaced keeper was never ready again

**Found by** a model testing the operator's tools.

**How it showed.** After its next restart `/readyz` said `not a member` for ever.

**Cause.** Readiness asked for every group to be in step.

**Fix.** A group whose leader has said that the node is no member does not count. A keeper that is replaced while it runs finds that out too.

**Test.** `grano-cli/tests/cli/keepers.rs`, `a_replacement_that_did_not_reach_the_file_is_finished_by_repeating_it`.

# Two restored members waited for a force

**Found by** a model testing the fixes.

**How it showed.** Two members got backups from before the group's latest restore. Nothing was served, though the third had everything, and both advised a restore.

**Cause.** Records that gave way to a later history lost their mark of a restore, which is the operator's leave to go on.

**Fix.** The mark stays until the member joins. That let a member begin a second history on an old report from the author of the first, which two counterexamples caught. So nobody begins one while another's records are about to give way.

**Test.** `grano-ledger/src/sim/histories.rs`, `two_members_with_backups_of_an_earlier_history_go_on_from_the_third`.

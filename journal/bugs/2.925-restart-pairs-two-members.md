# 2.925: `fleet restart` stopped two members of one ledger together

**Found by** a model testing the operator's tools.

**How it showed.** Two nodes of a later wave became keepers of a new node while the command ran.

**Cause.** The command went by the partners of its first survey.

**Fix.** The node decides, as in [2.902](2.902-two-restarts-stop-two-members.md). The command also looks at each wave again, so that it leaves no node out for that.

**Test.** `nodes_that_have_come_to_share_a_ledger_do_not_restart_together`, in `grano-cli/tests/cli/restarts.rs`.

**Cost.** None.

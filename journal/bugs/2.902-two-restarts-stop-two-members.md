# 2.902: two `fleet restart`s stopped two members of one ledger

**Found by** a model that read the manual's caveats and the journal.

**How it showed.** Only a line in the manual guarded against it.

**Cause.** Each command looked at a node's partners, and told the node later.

**Fix.** The node says that it is about to restart, and then asks its present partners. Of two that are told at once, at least one sees the other and gives way. Sending the checked partners along would not have stopped a second command.

**Test.** `two_commands_at_once_stop_one_member_at_a_time`, in `grano-cli/tests/cli/restarts.rs`.

**Cost.** Two commands can make each other leave nodes out. A ledger that takes on a node which has already begun to stop is not covered.

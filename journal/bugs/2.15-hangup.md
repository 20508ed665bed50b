# SIGHUP ended a node

**Found by** a model reviewing the command.

**How it showed.** The node ended with no hand-over, and systemd took that for a clean exit and did not restart it.

**Cause.** The signal had its default action.

**Fix.** The node logs it and goes on.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_hangup_leaves_a_node_running`.

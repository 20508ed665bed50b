# Nodes that started before their disks were mounted closed every grant

**Found by** a model testing the operator's tools.

**How it showed.** All three waited with empty folders. Once the real ones were mounted, each was taken for a copy.

**Cause.** The empty start had replaced the witness.

**Fix.** An empty store leaves the witness alone until it takes part in a group.

**Test.** `grano-cli/tests/cli/copies.rs`, `nodes_that_started_before_their_disks_were_mounted_keep_their_tickets`.

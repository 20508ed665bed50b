# 2.32 A node whose disk hung was ready

**Found by** a model testing the operator's tools.

**How it showed.** A node that kept no other's ledger answered `/readyz` with 200 and raised no alert, while its status said that a write had not ended for 20 s.

**Cause.** Readiness asked only whether the node served its own ledger, and a home that nobody can take over from goes on serving reads. In a ring, the ledgers that it kept hid the gap.

**Fix.** `LedgerStatus` has `is_hung`, and such a node is not ready. `is_in_step` would not do: a home with `takeover` off serves without it while its keepers are down.

**Test.** `grano-cli/src/monitor/mod.rs`, `a_node_that_serves_from_a_hung_disk_is_not_ready`. It checks the rule, and hangs no real disk.

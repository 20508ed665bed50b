# `quotas.sessions` locked the operator out

**Found by** a model testing the operator's tools.

**How it showed.** After a hundred commands, every one said that the node could not be reached.

**Cause.** Tenants' quotas also bound the admin peer and the node's own.

**Fix.** Those two get the defaults wherever the configured quotas are lower.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_tenants_quota_does_not_lock_the_operator_out`.

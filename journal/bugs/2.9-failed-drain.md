# A drain that had failed took effect later

**Found by** a model testing the operator's tools.

**How it showed.** `grano drain` exited with 1 while the keepers were away, and the tenants left once they were back.

**Cause.** The flag stayed set after the timeout.

**Fix.** `Node::drain` clears it when it fails. The hand-over at a shutdown leaves it set, so that the node takes nothing back.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_drain_that_fails_does_not_take_effect_later`.

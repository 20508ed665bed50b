# `drain` succeeded while no keeper served

**Found by** a model testing the fixes.

**How it showed.** A home that had restarted alone said that a keeper served its tenants. A drain just after a keeper's own took the tickets down for 5 s.

**Cause.** A drain was done once the node held no group. It chose a successor by an acknowledgement up to 1 s old.

**Fix.** It waits up to 8 s for a keeper to begin serving. The leader asks its successor just before it hands over, which also keeps a drain that fails from moving the tenants afterwards.

**Test.** `grano-cli/tests/cli/targets.rs`, `a_drain_fails_unless_a_keeper_serves`, and in `grano-ledger/src/sim/outages.rs`, `a_drain_passes_over_a_keeper_that_has_just_been_drained` and `a_drain_gives_up_no_leadership_to_keepers_that_have_just_stopped`.

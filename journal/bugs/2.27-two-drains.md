# A drain just after a keeper's own took the tickets down

**Found by** a model testing the fixes.

**How it showed.** The second drain failed beside a ready third node, and nobody served for 5 s.

**Cause.** The home chose its successor by an acknowledgement from before that one was drained.

**Fix.** It asks the candidates just before it hands over, which costs a hand-over one round trip. Asking only the first was tried, and a drain then failed beside a keeper that had just stopped.

**Test.** `grano-ledger/src/sim/outages.rs`, `a_drain_passes_over_a_keeper_that_has_just_been_drained`.

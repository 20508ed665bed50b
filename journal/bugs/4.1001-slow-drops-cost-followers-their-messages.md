# 4.1001: slow drops made a stop lose its followers' messages

**Found by** a model trying to break the fix of 4.926.

**How it showed.** With 60 restored objects whose `Drop` took 0.2 s, or one blocked method, a stop broke every following reference after 10 s. That fix had caused it.

**Cause.** The drops ran one after another, before any pass, inside the 10 s that a stop gives its hand-over. A blocked method counted as a save, which denies passes.

**Fix.** Instances are counted apart from saves, and dropped on up to 32 threads. A stop retires them before its 10 s begin, for up to 25 s, and gives passes in any case. A move waits as long as it takes. Holders are told only afterwards, so their patience does not run meanwhile.

**Test.** `an_instance_that_is_slow_to_end_costs_no_follower_a_message` in `crates/grano/tests/durable/following/cutting.rs`.

**Cost.** A program that blocks for good keeps its ledger's leaving tenants unserved until the node is stopped, with a warning every 10 s. Its stop takes 25 s longer, and then goes ahead, so that code can still write until the process ends.

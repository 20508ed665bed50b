# 4.928: a neighbour's reference got no pass because his other one had ended

**Found by** a model checking a record of requests against the promises.

**How it showed.** Bob, on Carol's node, had two references to one object. One expired or was revoked during the hold. The other broke, and lost 176 messages.

**Cause.** His references to one object shared one outcome.

**Fix.** Each has its own. One that has ended breaks with its own error, and keeps its place with an empty pass.

**Test.** `a_neighbours_reference_follows_though_his_other_one_has_ended` in `crates/grano/tests/durable/following/spared.rs`, which fails without the fix.

**Cost.** None.

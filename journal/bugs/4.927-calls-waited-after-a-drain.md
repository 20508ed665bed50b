# 4.927: after a drain or a takeover, calls to waiting methods were never answered

**Found by** a model testing the clients and connectors.

**How it showed.** Three calls to a saved object's waiting methods had no answer 11 minutes after a drain, though `broken` had completed.

**Cause.** At its home a tenant stays when its term ends, so nothing woke or dropped its methods.

**Fix.** Each such method listens for the end of its tenant's term, and is dropped then. Its caller gets `OutcomeUnknown`.

**Test.** `a_call_to_a_method_that_waits_is_answered_when_the_term_ends` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** A restored object's methods end at a lost leadership too, even if the home soon serves again.

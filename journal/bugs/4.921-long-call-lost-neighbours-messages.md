# 4.921: one long call made a move drop a neighbour's messages

**Found by** a model testing references that follow.

**How it showed.** While anybody's call to any object of a tenant outlasted the hold, its neighbours' references broke. 1,800 of 2,045 accepted messages never started.

**Cause.** A neighbour's running call had no way to fail but as a break, so the cut unparked all the references to a tenant with any running method.

**Fix.** The cut drops the method, and answers its caller with `Interrupted`, on this node too. See [what the cut does](../the-cut-strands-nothing.md).

**Test.** `a_long_call_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** A method that waits takes one more allocation, and listens for its term's end.

# 4.920: a backlog of calls made a move drop other holders' messages

**Found by** a model testing references that follow.

**How it showed.** Bob had 6 s of calls queued. Alice began to send one way during the hold. All her 276 messages were accepted and lost, and the move succeeded with 41 s of its grace left.

**Cause.** Her messages were left for the next home. Bob's calls were not finished by the cut, so the object was *stranded*, and nobody got a pass.

**Fix.** The cut fails Bob's calls as `Interrupted`, so nobody can overtake them, and everybody follows. See [what the cut does](../the-cut-strands-nothing.md).

**Test.** `a_backlog_of_calls_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** Calls that never started may fail as `Interrupted`.

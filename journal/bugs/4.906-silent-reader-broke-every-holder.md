# 4.906: one silent reader broke every holder's reference

**Found by** a model reading the journal, and then staged by another.

**How it showed.** Bob was paused for 7 s with 100 `get`s outstanding. Alice's reference broke, and 193 of about 220 accepted messages were lost.

**Cause.** His calls waited behind his unsent replies, so the cut stranded the object, as in [4.920](4.920-backlog-lost-others-messages.md).

**Fix.** His calls and his unsent replies are interrupted. See [what the cut does](../the-cut-strands-nothing.md).

**Test.** `a_reader_who_falls_silent_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** He keeps the hold open for its 4 s.

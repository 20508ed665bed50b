# 4.930: a reference whose turn came late got no retry

**Found by** a model testing references that follow.

**How it showed.** Idle references are bound 256 at a time. With 50,000 of them, a second move 31 s after the first broke 568.

**Cause.** Each one's patience ran from Moved, and not from the last sign that a node served its host.

**Fix.** A holder's references to one host share one clock, which any answer resets. An overloaded host counts as serving, for as long as the passes last.

**Test.** `references_whose_turn_comes_late_follow_a_second_move` in `crates/grano/tests/durable/following/spared.rs`, which fails without the fix.

**Cost.** Messages can wait for an overloaded host for ten minutes.

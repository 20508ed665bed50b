# 4.933: after a restart and a move, a removal took 78 s

**Found by** a model checking a record of requests against the promises.

**How it showed.** Node 0 was restarted, an empty tenant was moved from it, and removed at her new home. That took 78 s, though every node answered.

**Cause.** A keeper that has served a ledger may still be delivering what its tenants sent. A move allowed for the longest that such a keeper can go on, if it hears that all the others have stopped, and asked none of them.

**Fix.** Before its cut, a move asks each keeper whether anything of that tenant's may still start from there. If all say no, only a keeper that an earlier leader replaced is left to allow for, which takes 18.4 s.

**Test.** `a_removal_after_a_restart_and_a_move_waits_long_only_for_a_keeper_that_was_silent` in `crates/grano/tests/durable/following/latecomers.rs`.

**Cost.** A round trip for each move in the 18.4 s after a hand-back, and 0.5 s if a keeper is silent.

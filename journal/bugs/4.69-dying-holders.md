# 4.69: holders that keep dying block every move

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** Every 3 s a client opened a ticket, and was killed. Drains and moves gave up after 45 s, and a hand-back was not done after 150 s. Over half of a healthy client's one-way messages were refused.

**Cause.** The fix of 4.60 brought it. By reading, opens are served while the drain waits a lease for a dead holder. The hold is shorter than the new holders' leases, so it ends and the drain starts again.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/dying_holders_block_move.rs`.

# 4.69: holders that keep dying block every move

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** Every 3 s a client opened a ticket, and was killed. Drains and moves gave up after 45 s, and a hand-back was not done after 150 s. Over half of a healthy client's one-way messages were refused.

**Cause.** The fix of 4.60 brought it. Opens are served while the drain waits a lease for a dead holder. The hold is shorter than the new holders' leases, so it ends and the drain starts again.

**Fix.** During the shutting a ticket is opened only for a session that has said it is shut. So [whoever comes later](../shutting-senders.md#who-must-answer) is never awaited, alive or dead.

**Costs.** Such an open takes a round trip more. Holders that keep dying still cost two leases, with one-way messages refused for the second, since a silent holder may have accepted some.

**Test.** `holders_that_keep_dying_delay_a_stop_by_two_leases` in `durable/newcomers.rs`.

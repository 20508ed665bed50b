# 2.88: lost seeds cannot lead to a removal

**Found by** the seeded test of restores.

**How it showed.** Carol had moved, and was removed. The nodes that her ticket named had lost their ledgers, so it gave `NotDelivered` in place of `Refused`.

**Cause.** A home announces only the tenants that it serves, and tells a seed that has lost them only hourly. A removed tenant has no key left to sign with.

**Fix.** A removal saves the tenant's last signed address. Its ledger gives that to whoever asks, and announces it like a living tenant's. A seed's greeting, which it sends at each start, has it told of every tenant again.
A removal by an earlier release has left nothing to announce.

**Rejected.** Repeating the removals themselves to the seeds, as a retiring node does. One that is on its way during a restore would refuse a living tenant's tickets. An address only leads to the ledger that knows.

**Cost.** A few hundred bytes for each removed tenant, and one signature for each living one whenever a seed starts.

**Tests.** `lost_seeds_are_told_again_where_a_tenant_is_or_was_removed`. The seeded test no longer waits an hour before a removal.

# 2.88: lost seeds cannot lead to a removal

**Found by** the seeded test of restores.

**How it showed.** Carol had moved, and was removed. The nodes that her ticket named had lost their ledgers, so it gave `NotDelivered` in place of `Refused`.

**Cause.** A home announces only the tenants that it serves, and tells a seed that has lost them only hourly. A removed tenant has no key left to sign with.

**It is open.** Its expected failure is `grano-known-issues/scripts/lost_seeds_forget_removal.py`. A home could repeat its removals to the seeds, as a retiring one does. That was not tried.

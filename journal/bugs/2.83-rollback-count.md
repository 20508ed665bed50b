# 2.83: a tenant that was rolled back can get two homes

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** Carol was rolled back on A, which was backed up and lost. She was restored on B from the same file, and A then from its backup. Both served her, and a ticket that B had revoked worked.

**Cause.** By reading, only A's lost ledger knew of the rollback, so both restores got the same count of moves. `call_the_roll` ignores an answer whose count is not higher.

**It is open.** Its expected failure is `grano-known-issues/scripts/rollback_gives_two_homes.py`.

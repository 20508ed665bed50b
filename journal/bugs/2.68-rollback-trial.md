# 2.68: the trial before a rollback passes a backup that is then refused

**Found by** a model testing the operator's tools.

**How it showed.** `tenant restore` said that the backup was sound, and to remove the tenant first. After the removal it refused the backup, whose type the program no longer migrated.

**Cause.** `PeerRestore::begin` returns when it finds the tenant present, before it checks types and room.

**It is open.** Its expected failure is `grano-known-issues/scripts/rollback_trial_misses_refusal.py`.

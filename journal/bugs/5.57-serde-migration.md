# 5.57: a migration merges the keys of a map that serde reads

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** Version 2 read `Debit` as `Card`. The trial passed, and takings of 321 became 301.

**Cause.** Serde's own code builds that map, so the check of 5.50 never sees it.

**It is open.** Its expected failure is `grano-known-issues/scripts/serde_migration_drops_entries.py`.

# 5.55: a type with no object left is never migrated

**Found by** a model testing the operator's tools.

**How it showed.** A node's only note had moved away. After the migrating release had run, the next one, without `since`, refused to start there.

**Cause.** `migration::prepare` runs only when an object of the type is loaded, created or moved. So the ledger goes on recording the old version.

**It is open.** Its expected failure is `grano-known-issues/scripts/unused_type_blocks_upgrade.py`.

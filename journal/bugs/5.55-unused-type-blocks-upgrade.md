# 5.55: a type with no object left is never migrated

**Found by** a model testing the operator's tools.

**How it showed.** A node's only note had moved away. After the migrating release had run, the next one, without `since`, refused to start there.

**Cause.** `migration::prepare` runs only when an object of the type is loaded, created or moved. So the ledger goes on recording the old version.

**Fix.** A term begins by preparing every type whose record has a lower version. One with no object is recorded at the new version, and logged as migrated.

**Cost.** The earlier program then refuses to start there, as on a node that had objects.

**Test.** `a_type_with_no_object_left_is_migrated_too`.

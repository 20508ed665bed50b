# 2.73: a tenant's restore skips the migration's trial

**Found by** a model testing backups, restores and upgrades.

**How it showed.** Carol's backup had an object that the newer program's conversion refuses. The try passed, she was removed, and the restore succeeded with an object that could never load.
The ledger's migration could then not end, so no neighbour with that type could move or be restored.

**Cause.** A backup's older objects were first migrated after the tenant had arrived.

**Fix.** `settle_in` for a backup or a force takes a `Tried`, which only a migration of each object in memory makes. While the tenant still lives, the try copies her records to a scratch key, which is trash from the start.
Changing each key's prefix was not enough: an object's unfinished save is filed under a hash of its whole key. The older versions are now also recorded before the arrival, so no crash skips that.

**Cost.** Such a backup is refused whole. Mend the conversion, or mend the object in a drill with the earlier program. A try that must migrate needs disk for the tenant's records, without its files.

**Test.** `the_try_before_a_rollback_refuses_what_the_restore_would`, in `durable/rollbacks.rs`.

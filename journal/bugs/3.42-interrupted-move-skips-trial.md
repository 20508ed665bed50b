# 3.42: a move that ended after an upgrade skipped the migration's trial

**Found by** a model testing saved data and the ledger.

**How it showed.** The new home was killed in a move, and started with a program that could not migrate one of the tenant's objects. It recorded the new version, and then she arrived. Neither program could serve that object.

**Cause.** A migration looked only at the tenants that were served, and a source's word brings a copy in unchecked.

**Fix.** The trial also covers each whole copy that waits for that word, and a migration does not end before it has arrived or been dropped.

**Rejected.** Trying the copy as it arrives. By then the new version is recorded, so the earlier program cannot start.

**Cost.** A copy whose source is down holds the background migration up, and the log says so.

**Tests.** `moves/tests/upgrading.rs`.

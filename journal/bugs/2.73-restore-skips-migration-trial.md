# 2.73: a tenant's restore takes an object that cannot migrate

**Found by** a model testing the operator's tools.

**How it showed.** A rollback passed its trial, and restored a note that the program could not convert. The note never opened. Until it was deleted, no tenant with that type could move or be restored.

**Cause.** `migration::take_older` runs after the tenant has settled in, with no trial. The ledger then records both versions for good, which `can_take` refuses.

**It is open.** Its expected failure is `grano-known-issues/scripts/restore_skips_migration_trial.py`.

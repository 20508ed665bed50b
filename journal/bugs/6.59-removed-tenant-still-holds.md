# 6.59: a removed tenant is still listed as a holder

**Found by** a model testing sharing and revocation.

**How it showed.** With all nodes up, `holders` still had a removed tenant's saved reference after 70 s.

**Cause.** A removal deletes the tenant's saved references without releasing them.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/removed_tenant_still_holds.rs`. Releasing them would be wrong, since a backup of the tenant may be restored.

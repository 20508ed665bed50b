# 6.59: a removed tenant is still listed as a holder

**Found by** a model testing sharing and revocation.

**How it showed.** With all nodes up, `holders` still had a removed tenant's saved reference after 70 s.

**Cause.** A removal deletes the tenant's saved references without releasing them.

**Fix.** `holders` leaves a saved reference out if its tenant's ledger refuses the question, and the host's own ledger or another of its fleet has removed that tenant. The record stays, since a backup of the tenant may be restored, and is then listed again. So it still counts against its quota.

**Outside the fleet.** A stranger's node says the same whether it has removed the tenant or wants to hide her. Leaving her out would hide a holder whose reference works. Ending the reference would lose it to a restore of her backup.
So the entry is true, and what was wrong is that it looked like any other. It is now marked `is_disowned`, and its host can revoke its parent. A node that is only silent does not earn the mark.

**Tests.** `a_removed_tenant_is_no_holder_until_she_is_restored`, in `durable/rehoming.rs`, and `a_strangers_removed_tenant_is_marked_as_disowned`, in `durable/holders.rs`.

**Seen failing.** With the mark taken out, the second test fails.

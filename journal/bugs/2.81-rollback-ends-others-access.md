# 2.81: a tenant's rollback tells everybody that it has ended

**Found by** models reading the manual and reviewing restores.

**How it showed.** Between the manual's removal and restore, the tenant's tickets were refused as ended, and then worked again. That makes a holder's `keep_open` give up for good.
If a neighbour moved or was swept in that time, its re-shares under the tenant's grants were lost.

**Cause.** The recipe used a removal, which is final, as one step of something else.

**Fix.** `tenant remove --for-restore` leaves the tenant's address in its tombstone. It then counts as being in a silent ledger, for which all that depends on it already waits. A plain removal makes it final.

A restore that replaces a live tenant in one step would need two copies under one prefix. A grace period after every removal would delay what guarantee 5 promises, and rest on a timer.

**Limit.** A tenant that was removed plainly can still be restored, as before, but what has been swept or has given up meanwhile stays so.

**Tests.** `nothing_ends_while_a_tenant_waits_for_its_restore_though_its_neighbour_leaves` in `durable/rollbacks.rs`, and `a_tenant_that_is_removed_for_a_restore_keeps_its_name_until_it_is_restored_or_removed` in the command's `tenants.rs`.

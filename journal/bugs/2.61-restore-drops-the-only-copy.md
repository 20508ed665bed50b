# 2.61 Restoring the only backup that had a tenant deleted it

**Found by** reading, and shown by a model testing the operator's tools.

**How it showed.** Carol moved from A to B to C. A and C were restored from earlier backups. A deleted her, every node said that it was ready, and restoring again did the same.

**Cause.** The roll call believed B, which only knew that she had left for C. It dropped a half-moved copy in a backup on the same hearsay.

**Fix.** The restored ledger sets either kind of copy aside, as if it were moving back from the last home that anybody names. The code that concludes moves drops it once that home has the tenant, has removed it or has sent it on.
Otherwise it stays `arriving`, and `tenant force` serves it. A force now also checks the copy's types, and migrates older ones, since the program may have changed meanwhile.

Keeping the tenant whenever its last home denies it was rejected. Two restored copies would both be served, and a denial can come just before an arrival.

**Cost.** The operator must force the copy. Until it is forced or dropped, the node cannot retire, and the tenant's own backup is refused.

**Test.** `a_restored_copy_is_kept_for_a_force_if_its_last_home_has_lost_the_tenant`, in `moves/tests.rs`.

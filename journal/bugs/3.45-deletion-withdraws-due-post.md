# 3.45: deleting a sender withdraws its timed post that has fallen due

**Found by** a model trying to break the fix of [3.39](3.39-timed-post-outlives-revocation.md). 0.4.0 delivers such a post.

**How it shows.** A payment falls due while the payee's node is down, and the paying object is then deleted. The payment never arrives, and is listed.

**Cause.** The letter keeps its caller's access, and a deletion ends all of the object's grants.

**Fix.** A deletion first records the parents and expiry of each standing grant of its tenant that the sender's letters depend on. Once such a grant has gone, the courier uses its parents in its place.
A revocation deletes that record in the same write as the grant, so a revoked guest's post is still withdrawn. The hourly sweep deletes the records of a sender that has no letters left.

| Option, not built | Why not |
|---|---|
| Ignore a deleted sender's grants | It delivers the post of a guest who was revoked before the deletion. |
| Rewrite the letters' access | It races with the courier, which deletes them. And after a crash in the deletion, a revocation would miss them. |

**Cost.** A new kind of record, within format 6. A deletion reads the sender's waiting letters, and one letter of each saved reference on which its tenant has any. A revocation reads two more keys and deletes one more.
Revoking a grant that the deletion has already ended does not stop a post that is on its way.
Only the sender's own tenant's grants are recorded. By reading, a post is still withdrawn and listed if its caller also came through another tenant's grant that was minted under one of the sender's. That has not been staged.

**Tests.** `a_due_post_outlasts_its_senders_deletion_unless_its_caller_is_revoked_or_expires`, `so_does_one_that_is_on_its_way_at_the_deletion`, `a_deleted_senders_post_ends_only_with_a_revoked_ancestor_and_leaves_no_record`.
The first fails without the fix. The second passes without it too, so no test shows the courier's second try after a deletion closes a gate under it.

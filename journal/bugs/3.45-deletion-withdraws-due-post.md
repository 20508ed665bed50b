# 3.45: deleting a sender withdraws its timed post that has fallen due

**Found by** a model trying to break the fix of [3.39](3.39-timed-post-outlives-revocation.md). 0.4.0 delivers such a post.

**How it shows.** A payment falls due while the payee's node is down, and the paying object is then deleted. The payment never arrives, and is listed.

**Cause.** The letter keeps its caller's access, and a deletion ends all of the object's grants.

**It is open,** and no fix has been built. Ignoring a deleted sender's grants would also deliver the post of a guest who was revoked before the deletion. So the deletion must first record which grants still stood, and their parents.
Its expected failure is `grano-known-issues/examples/case/cases/deletion_withdraws_due_post.rs`.

# 3.43: a grant that was left closed held up everybody's posts

**Found by** a model trying to break the fix of [3.39](3.39-timed-post-outlives-revocation.md). It was never released.

**How it showed.** After a restore the operator reopened the owner's ticket, and not a guest's. The guest's timed post was first in its stream, and no later one ever arrived.

**Cause.** A closed grant may yet be reopened, so its post was tried for ever. Since the fix of [3.38](3.38-alarms-out-of-order.md), its alarm would have done the same.

**Fix.** The refusal says whether the operator has since reopened or minted another grant. After 30 s of that, the post is withdrawn if another waits behind it, and the alarm is passed.

**Rejected.** Giving up while all grants are closed would lose the posts of an operator who is only slow to say `--all`.

**Cost.** If the guest's grant is reopened later, her post stays undelivered, and her alarm rings out of order.

**Test.** `a_grant_that_is_left_closed_holds_up_no_other_alarms_or_posts`.

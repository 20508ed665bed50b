# 4.770 A neighbour who was given a revoked reference as its link ended got its giver's counts

**Found** by [the outside check](../checked-from-outside-for-0.6.0.md), on seed 55816. Two holders were told that 4 and 6 one-way messages did not start, on references that had accepted none of theirs.
Each had been handed a revoked reference by a tenant on the same node, in the two seconds between its host's restart and the break.

**Cause.** A link that has ended makes no hand-off, but its sessions fail only at the fence. [4.96](4.96-neighbour-gets-counts.md) covered a session that had failed. Before that, an import that was known to be revoked was still passed as it was.

**Fix.** The recipient gets only the error. No path now passes the giver's own handle.

**Test:** `a_neighbour_who_is_given_a_revoked_reference_as_its_link_ends_does_not_get_its_counts`, which failed without the fix. No release had this.

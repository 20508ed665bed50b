# 7.71: a forward starts after the removal of its facet's tenant has broken its reference

**Found by** a model running seeded random programs through a facet with several targets. Seeds 56, 98 and 124 of the first 400 showed it.

**How it showed.** Alice, a facet and a busy document were three tenants of one node. The facet's tenant was removed, and her reference broke at once. Her forwards then started.

**Cause.** A removed tenant's messages to its neighbours are still delivered, and a forward counted as one of those. A caller on another node has a [mandate](../mandates.md) that withdraws it, and a target on another node loses it with the session. The test of [7.64](7.64-forward-starts-after-removal.md) had only such a target.

**Fix.** In the last check before a forward starts, it fails if the tenant of its first facet on this node has been removed, or if its caller's reference has broken at a loss, as the removal of a later facet's tenant makes it.

**Cost.** One test of a flag for each turn. A neighbour's count of such messages stays `unconfirmed`, since the facet that would tell her has gone.

**Test.** `no_forward_starts_at_a_neighbour_once_a_facet_s_removal_has_broken_its_reference`.

**A part is open.** If a second facet on the node has sent the message on to another node, nothing withdraws it there. That takes a mandate for a neighbour's reference, or a break that waits for the second facet's flush. Neither was built. The expected failure is `forward_outlasts_first_facet.rs`.

# 7.71: a forward starts after the removal of its facet's tenant has broken its reference

**Found by** a model running seeded random programs through a facet with several targets. Seeds 56, 98 and 124 of the first 400 showed it.

**How it showed.** Alice, a facet and a busy document were three tenants of one node. The facet's tenant was removed, and her reference broke at once. Her forwards then started.

**Cause.** A removed tenant's messages to its neighbours are still delivered, and a forward counted as one of those. A caller on another node has a [mandate](../mandates.md) that withdraws it, and a target on another node loses it with the session. The test of [7.64](7.64-forward-starts-after-removal.md) had only such a target.

**Fix.** In the last check before a forward starts, it fails if the tenant of its first facet on this node has been removed, or if its caller's reference has broken at a loss, as the removal of a later facet's tenant makes it.

**Cost.** One test of a flag for each turn. A neighbour's count of such messages stays `unconfirmed`, since the facet that would tell her has gone.

**Test.** `no_forward_starts_at_a_neighbour_once_a_facet_s_removal_has_broken_its_reference`.

## Forwards that have left the node

If a second facet on the node had sent the message on to another node, nothing withdrew it there. One facet was enough too, if its Break was late or lost: a neighbour sees a removal at once, and has no session whose break could wait.

| Option | Verdict |
|---|---|
| A mandate for a neighbour | It needs a principal with no session, and a Term for each neighbour who forwards. Not built. |
| The break waits for the second facet's flush | A busy target could put a removal off for ever. Not built. |
| Retire at once, and hide the break from neighbours | Calls in the mailbox, new sends and watchers would each have to be held. Not built. |
| **They are notices, under a gate of the first facet's peer** | Chosen. [Recalling](6.10-notice-starts-after-revocation.md) already waits a little, then drops, and outlasts a silent host. |

**Fix.** A removal stops the peer's turns, revokes that gate, and only then breaks its references.

**Cost.** Such a forward takes a notice's lock and count at both ends. Removing a peer that has unanswered ones takes a round trip, 2.5 s if their target is busy, and a lease if its node is silent.

**Not covered.** A move does not wait so, since its drain has waited for the one-way messages. Nor does a keeper whose lease has lapsed for 8 s, since the next leader counts on its peers' end. The first was fixed as [7.182](7.182-forward-outlasts-a-move.md), and the second is open as [7.251](7.251-forward-outlasts-a-lease.md).

**Test.** `no_forward_starts_on_another_node_once_a_facet_s_removal_has_broken_a_neighbour_s_reference`.

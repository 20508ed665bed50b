# 3.38: a third node's pause made alarms ring out of order

**Found by** a model testing saved state and posts.

**How it showed.** A guest reached a door through a folder on another node. One call set `unlock` under her access, and `lock` outright for half a second later. That node paused for 3 s, and the door stayed unlocked for good.

**Cause.** An alarm whose sharer did not answer within 1 s was passed by all those of any other access.

**Fix.** A turn's outright alarms never pass one that it set under its caller's access. Any other waits until the blocked one is 30 s overdue, which covers a pause, a restart or a takeover of the sharer's node.
The host's own grants are now checked before other nodes are asked, so that its revocation ends the wait.

**Still open.** After that, other turns' alarms pass it, and it rings late. Each way to avoid that breaks something else:

| Option | Why not |
|---|---|
| Wait for ever | Any guest could stop all of an object's alarms, by putting her own node's gate on her reference and turning that off. |
| Give the blocked one up | An outage would lose an alarm whose share stands, which was 3.30. |
| Ring it unasked | A revoked guest's alarm would ring. |

**Cost.** A silent sharer delays the object's other alarms by up to 35 s, and the later ones of the same turn until it answers or the share is revoked.

**Tests.** `none_passes_one_of_its_own_turn_or_one_whose_sharer_is_only_slow`, `a_hosts_revocation_ends_the_wait_for_a_silent_sharer`.

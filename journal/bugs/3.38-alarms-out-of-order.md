# 3.38: a third node's pause made alarms ring out of order

**Found by** a model testing saved state and posts.

**How it showed.** A guest reached a door through a folder on another node. One call set `unlock` under her access, and `lock` outright for half a second later. That node paused for 3 s, and the door stayed unlocked for good.

**Cause.** An alarm whose sharer did not answer within 1 s was passed by all those of any other access.

**Fix.** No alarm passes one that waits for its sharer. The host's own grants are checked before other nodes are asked, so its revocation ends the wait, and the log names those grants.
Fallbacks and posts for at once do not wait for a timed alarm.

| Option | Why not |
|---|---|
| Let other turns' alarms pass after 30 s | That was the first fix. A longer outage still left the door unlocked. |
| Give the blocked one up | An outage would lose an alarm whose share stands, which was 3.30. |
| Ring it unasked | A revoked guest's alarm would ring. |

**Cost.** A silent sharer stops the object's later alarms until she answers or the host revokes her grant. So a guest can do that on purpose, with a node of her own. She could already take all of the object's room for alarms.
If her reference came through no grant of the host's, only deleting the object ends the wait.

**Tests.** `none_of_its_callers_passes_one_whose_sharer_is_silent`, `one_whose_sharer_is_away_waits_and_so_do_later_ones`, `a_hosts_revocation_ends_the_wait_for_a_silent_sharer`.

**After a restore.** 3.43's fix passed an alarm whose grant was left closed, so that rang late if the grant was reopened after all. It is now given up just before a later one rings, as a letter is.
The prototype gave it up for any other alarm, also for a fallback, which keeps no order with it. One that nothing has passed still waits. The test is `one_that_a_later_alarm_has_passed_comes_back_and_does_not_ring_when_it_is_reopened`.

**A guest stopped the owner's alarms.** A model showed that cost on real processes: the node stayed ready, and nothing rang. Ordering by each alarm's own access would have brought the unlocked door back, since `lock` is outright.
So an alarm now stores which grants its *setter* came through, also if it is outright, and waits only behind those with the same. An outright alarm of an earlier format waits behind all, as it was promised.
It costs a pass over the waiting alarms each time that another rings. The test is `a_guest_whose_sharer_is_away_holds_up_only_his_own_alarms`.

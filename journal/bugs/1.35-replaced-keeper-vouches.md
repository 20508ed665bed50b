# 1.35 A replaced keeper vouched for writes that came after it

**Found by** a model reading the rules of a start. It was shown in the simulation, and not on real processes.

**How it showed.** A keeper was replaced while the one that stayed lagged. The home and the new keeper acknowledged writes, and both lost their disks. The group went on without those writes, and closed no grant.

**Cause.** The newest membership that was left was the middle of the change, and a majority of either side was taken for enough. That is so only while the change lasts. The two old keepers could not know that it had ended.

**Fix.** A majority of both sides must vouch. A home that is adding its first keepers needs only the new side, since it cannot go on alone again without a new history.

**Cost.** If a second member loses its data while a dead keeper is being replaced, the force now closes the grants.

**Test.** `a_replaced_keeper_does_not_vouch_for_writes_that_came_after_it`, in `grano-ledger/src/sim/histories.rs`. Without the fix an acknowledged write is lost.

# 8.5 A hung disk at the home caused no takeover

**Found by** a model trying other systems' public bug reports.

**How it showed.** The home's sync did not return. No write ended, and all three nodes said ready.

**Cause.** Heartbeats need no disk, and nothing timed a write.

**Fix.** Every write is timed. After 20 s the member is not ready, and neither stands nor is handed a group until a sync has been quicker. If it leads and both others can serve, it stops its heartbeats, so they take over as from a dead node. It cannot hand over, since that takes a write.
With `takeover` off, or a keeper down, it keeps its lease and its readers.

At first the silence lasted as long as the hang. So if a keeper died before the takeover, nobody led, and the home lost its readers too. It now ends after 8 s, before the leadership would, and is tried again 20 s later.

**Test.** `grano-ledger/src/sim/sluggish.rs`: `keepers_take_over_from_a_hung_disk_and_hand_back_once_it_works`, `a_home_whose_disk_hangs_keeps_its_lease_if_nobody_can_take_over`
and `a_home_that_has_fallen_silent_goes_on_if_a_keeper_dies_before_the_takeover`.

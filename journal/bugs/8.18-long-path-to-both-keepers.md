# 8.18 A long path to both keepers stopped every write

**Found by** a model trying to break the fix of 10.17. Earlier releases do the same.

**How it showed.** With a steady round trip of 1.3, 1.7 or 3 s between a home and both keepers, no write committed. The keepers had its heartbeats, so neither took over.

**Cause.** There were two.

- After one append had timed out, the next waited for a report, which was given only 1.5 s.
- openraft takes no write without a lease of its own, and saw no heartbeat's answer that took over 1.5 s.

Mending the first alone let one more entry commit, and then none.

**Fix.** The report gets 3 s. After a heartbeat has been answered late but within a lease, the next is waited for as long as a lease.
With real nodes a write then takes 3 to 5 s at a round trip of 1.3 s, and up to 17 s at 1.7 s.

**Test.** `writes_go_on_over_a_long_path_after_a_timeout_and_after_a_pause`, in `grano-ledger/src/sim/slow.rs`.

**Cost.** On such a path every other heartbeat can leave up to 1 s later.

**Open.** From about 2 s little or nothing is left of a lease when it comes, so the home cannot serve, and its heartbeats still keep the keepers from standing. At 2.2 s the fix made no difference.
It could fall silent, but would be handed the group back as soon as it was in step. The expected failure is `far_from_keepers.py`.

**Closed** in 0.4.0. A leader whose answers have all taken over 2.1 s for 20 s falls silent, by the rule for a hung disk. Any answer counts, and a report comes from memory, so keepers that are only slow to sync do not set it off.
The fear of being handed straight back was a wrong guess: a successor must have answered within 1 s, so the home needs no state of being unwilling. The limit is not 2 s because the simulation still writes at 2.04 s.
In `a_keeper_takes_over_from_a_home_that_is_too_far_to_serve_and_keeps_it_until_that_is_near`, a keeper writes within 35 s at five round trips from 2.2 to 5 s. It failed before.
`far_from_keepers.py`, at 3 s on real processes, passed before it was deleted. Real processes were not tried between 1.7 and 3 s.

**A keeper's restart undid that.** On three processes, with the home 3 s away, one keeper was killed and started. No write succeeded in the next 120 s: a start must hear the home, and gave each question 2 s.
A longer wait would also delay every start whose first question is lost. So a start asks as often as before, and takes an answer that is up to 8 s late. The test is `a_keeper_restarts_beside_a_home_that_is_too_far_to_serve`, which failed before.

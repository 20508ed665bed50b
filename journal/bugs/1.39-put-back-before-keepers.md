# 1.39 A home that was put back to before it had keepers mixed two logs

**Found by** a model trying to break the fix of [8.15](8.15-joining-keepers-stop-writes.md).

**How it showed.** A node's whole disk was put back to a snapshot while its first keepers copied it. It went on alone, and was given them again. All three were ready, but the keepers' records differed from its own.
When its disk was lost, confirmed lines were gone and a revoked ticket worked. If the keepers had joined the first time, 0.2.0 does the same.

**Cause.** A home that is alone hears nobody, so after such a rollback it won the same terms again, and wrote other entries under the same ids. Raft takes those for the same.

**Fix.** A log from a time with no keepers is never taken for the start of another.

- A keeper that has not joined sets aside what an earlier run of the home sent it. A copy begins with the records, so the term of its last entry shows the run.
- If the keepers had joined, and the home's log has reached the term or the index at which they did, the home stops and says that the histories differ. Otherwise it sets its records aside, and copies theirs.
- Nor does such a log follow a later history without being set aside.

That left a home that had gone on alone for fewer starts and entries than it had before. It looked just like an old disk, which must catch up unasked, and what it had confirmed went to `ledger.superseded`.
So a home that starts alone now puts the wall clock's seconds in its term ([1.41](1.41-put-back-to-an-earlier-release.md) has the form). A run after the rollback then has a later term than the one in which the keepers joined, and an old disk has not.

- The same mistake was made where the keepers' history descends from the home's, as when the home named its history to add them. There too, a lone home stops if its last term is after that history's first.
- A restore or a force takes its term from the clock as well. Otherwise an old disk of the abandoned history would have the later term, and would stop.

| Considered | Why not |
|---|---|
| Stop every lone home that meets keepers who have joined | A plain old disk would need an operator. |
| Random terms, and keepers that remember them | The list grows with each start, and needs a new format and protocol. |

**Tests.** In `grano-ledger/src/sim/histories.rs`: `keepers_to_be_keep_nothing_that_a_home_sent_before_it_was_put_back`, `a_home_that_was_put_back_to_before_its_keepers_joined_and_went_on_alone_stops`
and `a_home_that_was_put_back_stops_though_it_went_on_alone_for_less_than_it_had_before`. The other side is `an_old_disk_from_before_a_restore_and_before_keepers_catches_up_unasked`.

**Cost.** A restart of the home begins the copy again, and leaves a file of superseded records at each keeper. A snapshot from the very run in which the keepers joined, but from before they did, needs a force.
So does one that has been started with no keepers, even if nothing was written. Terms have 13 digits, which is about 10 bytes more for each log entry.

**Open.** A home that runs alone on an earlier release, or while its wall clock is also back before the time at which its keepers joined, still passes for an old disk if it has made fewer starts and entries than it had then.
Nothing on its disk or in its clock is then new, so only keepers that remembered every term could tell. The expected failure is `snapshot_from_before_keepers.py`.

**Closed** in 0.4.0, by [a history for each start](../starts-alone.md).

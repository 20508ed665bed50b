# 1.39 A home that was put back to before it had keepers mixed two logs

**Found by** a model trying to break the fix of [8.15](bug-8.15-joining-keepers-stop-writes.md).

**How it showed.** A node's whole disk was put back to a snapshot while its first keepers copied it. It went on alone, and was given them again. All three were ready, but the keepers' records differed from its own.
When its disk was lost, confirmed lines were gone and a revoked ticket worked. If the keepers had joined the first time, 0.2.0 does the same.

**Cause.** A home that is alone hears nobody, so after such a rollback it wins the same term again, and writes other entries under the same ids. Raft takes those for the same.

**Fix.** A log from a time with no keepers is never taken for the start of another.

- A keeper that has not joined sets aside what an earlier run of the home sent it. A copy begins with the records, so the term of its last entry shows the run.
- If the keepers had joined, and the home's log has reached the term or the index at which they did, the home stops and says that the histories differ. Otherwise it sets its records aside, and copies theirs.
- Nor does such a log follow a later history without being set aside.

**Open.** In that last case of keepers that had joined, the home may have gone on alone, but for fewer starts and entries than it had before. That looks just like an old disk, which must catch up unasked.
What it confirmed alone is then only in `ledger.superseded`. Terms that follow the wall clock while a home is alone would tell the two apart, and were not tried. The expected failure is `snapshot_from_before_keepers.py`.

**Tests.** In `grano-ledger/src/sim/histories.rs`: `keepers_to_be_keep_nothing_that_a_home_sent_before_it_was_put_back` and `a_home_that_was_put_back_to_before_its_keepers_joined_and_went_on_alone_stops`.

**Cost.** A restart of the home begins the copy again, and leaves a file of superseded records at each keeper. A snapshot from the very run in which the keepers joined, but from before they did, needs a force.

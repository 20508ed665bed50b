# 1.25 A home that was stopped while its keepers joined needed a force

**Found by** a model trying to break the fix of [1.19](1.19-snapshot-from-before-keepers.md).

**How it showed.** An upgraded node with no keepers was given two, and was killed as they joined. It came back saying that too many members had lost their disks.
Killing it at each of its syncs in turn showed that at four of them, and at a fifth it closed every grant. At c80e62b a home that was founding its group hung in the same way.

**Cause.** A new history was four writes: the witness, the name, the vote and the entries. A name without its entries looks like a loss.
A witness that lists the old history as left, beside a store that still has it, looks like a rollback.

**Fix.** The name, the vote and the entries are one write. The witness follows it, before anything is served, and a start makes up for a crash in between.

**Tests.** In `grano-ledger/src/sim/histories.rs`, `a_home_that_is_killed_while_it_names_its_history_needs_no_force` and `a_home_that_is_killed_while_it_founds_its_group_needs_no_force`.
Each kills the home, or cuts its power, after each of its writes.

**Wrong guess.** The fix of 1.19 had counted this as a small cost of a power cut. Any stop was enough.

**More seeds.** Afterwards the four random simulations ran seeds 60 to 699. One failed: disasters, seed 648, with nothing lost. An empty keeper waited in an abandoned history whose only records were on a former keeper.
That one said that the histories differ. The simulated operator forces only the home's present members, and with the documented force on the former keeper the seed passes. Neither was changed.

# After a restore and a reopen, the next hand-over closed every grant again

**Found by** a model testing the operator's tools, and one testing the ledger.

**How it showed.** A keeper that had restarted just after the restore closed the grants when it next served.

**Cause.** Each member kept the group's doubt until it saw a leadership begin in a later term than that of its own start.

**Fix.** The mark is one entry in the log, at the start of the new history. Doubts that an earlier release has already left on both keepers still close the grants once, at the upgrade. On the disk they are the same as those of two keepers that were really restored, and those must close them.

**What is left, and what was tried.** That happens if an earlier release restored a node and then gave it keepers. `reopen --all` mends it.

| Idea | Why not |
|---|---|
| Trust the home if only its keepers are doubted | That is [1.2](1.2-lagging-voucher.md): the keepers may have served without it, and then been restored. |
| Ask the store whether the keeper has voted since its doubt was written | It shows that the keeper has run, but not that the closing was committed. A forced keeper that stopped in between looks the same, and its grants must close. |

No other idea can work either. Take the three folders as that release left them, and back the keepers up. Let them serve without the home, revoke a ticket, and be restored from those backups by the same release.
A restore writes the very doubt that they already had, so the three hold the same records as before. The upgrade must close the grants in this run, and so does in both.

This was judged on paper. A mistake here revives a ticket, where the bug only closes one. The expected failure, `upgrade_closes_grants.py`, opens three folders that c7a24b3 wrote.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_restore_closes_the_grants_once_though_a_keeper_restarts_meanwhile`.

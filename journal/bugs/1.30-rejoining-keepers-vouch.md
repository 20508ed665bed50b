# 1.30 Keepers that had yet to rejoin a forced home vouched for its backup

**Found by** a model testing the operator's tools.

**How it showed.** A home was forced on alone, and its keepers were started from their backups. Its disk was lost before either had a copy, and it was restored.
No grant was closed, a revoked ticket worked, and an acknowledged line was gone.

**Cause.** The keepers had taken the new history's name, with logs that ended before the force and so named all three as members. By that membership they were a majority,
though the home had acknowledged writes alone. Its backup supplied the history's first entry.

**Fix.** Only a log that reaches the start of a history says who its members are.

**Test.** `grano-ledger/src/sim/histories.rs`, `keepers_that_have_yet_to_rejoin_a_forced_home_do_not_vouch_for_its_backup`.

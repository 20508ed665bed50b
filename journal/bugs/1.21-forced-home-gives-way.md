# 1.21 A home that was forced on alone could not give way

**Found by** a model testing the operator's tools.

**How it showed.** The keepers came back with later records, and said that the histories differed. The documented force on the home was refused, since it had a leader.

**Cause.** Only the outnumbered or superseded side stops, and only a member that had stopped took a force as leave to give way.

**Fix.** A home that serves alone asks its keepers. If both clash with it, it sets its records aside. Otherwise the force is still refused, so repeating the first one drops nothing. The grants then close, as in [1.20](1.20-forced-out-keepers.md), since the home may have revoked some.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_home_that_was_forced_on_alone_can_give_way_to_its_keepers`.

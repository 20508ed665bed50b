# 1.26 A drill on a slow disk called the real keepers

**Found by** a model testing the operator's tools.

**How it showed.** A backup was tried out as documented, on a disk whose syncs took 600 ms. The real home said that another process had its key. If nothing had been written since the backup,
the keepers took the drill's history, and the real ledger stayed down after the drill had stopped.

**Cause.** A start notes the members that it has found in its records. The force went on without calling them, but kept that note. A member that has no leader after a second asks all whom it has noted.

**Fix.** A home that goes on without keepers whom it may not call forgets them.

**Test.** `grano-ledger/src/sim/histories.rs`, `a_copy_with_no_keepers_calls_none_of_those_in_its_records`.

# 8.19 A damaged keeper kept the other from taking over from a hung disk

**Found by** a model trying to break the fix of [1.40](1.40-damaged-keeper-leads.md), which caused it. A drained keeper already did the same.

**How it showed.** One keeper had met a damaged block. The home's disk then hung, and nobody took over in 70 s.

**Cause.** A leader whose disk hangs fell silent only if both others were willing to serve, and the damaged keeper no longer was.

**Fix.** One must be willing. The other need only be in step.

**Test.** `a_keeper_takes_over_from_a_hung_disk_though_the_other_will_only_vote`, in `grano-ledger/src/sim/sluggish.rs`.

**Cost.** If that other's disk hangs too, and it still passes for in step, the leader falls silent in vain for 8 s in every 28.

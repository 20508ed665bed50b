# 2.45 A drain of a home whose disk hangs said that no keeper served

**Found by** a model testing the operator's tools.

**How it showed.** A keeper took over and saved writes. 15 s later the drain failed and was undone, so the tenants went back to the bad disk as soon as it moved.

**Cause.** The home looked in its own records for who serves, and a hung disk applies no entries.

**Fix.** A home whose disk hangs asks the keepers. A hand-over that runs out of time no longer blames the successor alone.

**Test.** `a_home_whose_disk_hangs_learns_that_a_keeper_serves`, in `grano-ledger/src/sim/sluggish.rs`.

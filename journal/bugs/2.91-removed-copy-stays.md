# 2.91: a bequeathed removal does not drop a restored copy

**Found by** a model trying to break the fixes of retirements and restores.

**How it showed.** A was backed up. Carol moved to B and was removed there, and B retired. After A's restore her copy stayed `arriving`. After a force while a seed was down, that seed refused her good ticket whenever A was down.

**Cause.** By reading, the roll call takes the heir of 2.66's fix for the copy's source, but `outcome` ignores bequests. A force then excuses that source if it is silent.

**It is open.** Its expected failure is `grano-known-issues/scripts/removed_copy_stays.py`.

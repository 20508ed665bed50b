# 5.36 Older code destroyed a newer time by reading it

**Found by** a model testing a further fix of [5.20](5.20-migrated-time.md), which caused it. No release had it.

**How it showed.** A newer version saved a time as `1900000000.5`. Older code took the present time for what it could not parse, and served one read. The newer version then found the present time.

**Cause.** That fix saved the present time wherever it took the place of a time over a day away. A migration and a loose reader both do that, and no load can tell them apart.

**Fix.** It was undone. A time that changes between loads is the lesser bug, and stays open as 5.20.

**Test.** `fidelity/rollbacks.rs`: `older_code_that_reads_a_time_as_the_present_does_not_write_it_by_reading`.

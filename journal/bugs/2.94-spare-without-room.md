# 2.94: a spare with no room becomes a keeper for good

**Found by** a model testing the operator's tools.

**How it showed.** The first spare had 200 MB, for 220 MB of files. The home logged that it had taken a dead keeper's place, and never tried the second.

**Cause.** `relieve` asks no spare for its room, and goes by membership alone. The spare answers heartbeats, so it is never replaced.

**Fix.** The home first asks each spare for its room, by the request that uploads use. It passes over one that has less than its tenants' files take, and asks again in 30 s if none will do.

**Rejected.** Replacing a spare that stays behind would also replace one whose copy is only slow. Adding up all the ledger's records would read every file at each try, while the quotas already count them.

**Cost.** One call to each spare that is tried, and up to 5 s for a silent one. The room is not reserved, so a spare whose disk fills during the copy is [like any such keeper](9.40-keeper-waits-for-deleted-files.md).

**Test.** `a_spare_with_no_room_for_the_files_is_passed_over`, in the command's `files.rs`.

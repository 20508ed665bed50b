# 9.39: with files on half of each disk, a restarted member never came back

**Found by** a model testing the operator's tools.

**How it showed.** Three disks of 500 MB held 280 MB of files. One node missed 9,000 small saves. It then stayed behind for good, or ended with a full disk.

**Cause.** A member that is far behind gets the ledger whole, and keeps its old copy until then. 9.30's fix reserved no room for that.

**Fix.** On a member of a ledger with keepers, uploads and moves also leave free as much as its data folder takes.
At first a tenant's restore did too. A model trying to break that had her backup refused by the very disk that had held her, after her removal. A restore now needs only the old margin.

| Option | Why not |
|---|---|
| Delete the old copy first | A crash or a lost leader would then find one copy fewer, after a plain restart. |
| Let both copies share their large values | The store frees a value with the one key that it was written for. |

**Cost.** Files can fill at most 45% of such a disk, and not 90%. The log counts too, so one of 500 MB took only 140 MB. One that 0.4.0 filled further must be enlarged.

**Test.** `uploads_leave_each_member_room_for_the_whole_copy_that_follows_an_absence`.

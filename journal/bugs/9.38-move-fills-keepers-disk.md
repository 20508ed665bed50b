# 9.38: a tenant's move ended its new home's keeper

**Found by** a model testing the fix of 9.30.

**How it showed.** A tenant with 180 MB of files moved to a node whose keeper had 150 MB. The move succeeded, and that keeper ended with a full disk.

**Cause.** An arrival looks only at the serving node's disk.

**Fix.** The second half of [9.30](9.30-upload-fills-disk.md): a member that is nearly full takes no more of any file. The tester's script then held three times in three.

**Cost.** The move is not refused. That keeper stays behind, and logs why, until it has room.

**Test.** `a_keeper_that_has_missed_an_upload_waits_for_room` shows that refusal, though with no move.

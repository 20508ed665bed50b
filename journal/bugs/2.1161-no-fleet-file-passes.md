# 2.1161: a missing fleet file passed for a fleet with no other keepers

**Found by** a model testing the operator's tools.

**How it showed.** A home was rebuilt from its key, its configuration and a backup, with no fleet file yet. It was forced, or started beside its empty former keepers. It went on from the backup, the real keepers gave way, and a confirmed line was gone.

**Cause.** The census said that it had no fleet to ask. That was turned into the set of silent nodes, which was empty, and so passed.

**Fix.** That conversion is gone. A start waits for the file and says so, and a force is refused.

**Cost.** A node whose configuration names a fleet file needs it for its first start too.

**Test.** `a_home_with_no_fleet_file_does_not_take_that_for_an_answer`.

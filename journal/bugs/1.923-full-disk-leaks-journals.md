# 1.923: each start on a full disk left another journal

**Found by** a model testing storage under faults.

**How it showed.** After 225 starts the node had too few descriptors to start even with room.

**Cause.** A flush began a new journal first, and only its success removed one.

**Fix.** No journal is begun while an earlier one is still unflushed. Checking only that the present one is empty would leak whenever a start writes a little.

**Tests.** `starts_whose_flush_fails_leave_two_journals_and_lose_nothing`.

**Cost.** None.

# 3.46: a saved reference hung for good after a stop

**Found by** a model that checked a record of clients' calls from outside. It showed in 2 of 5 runs with accounts, and the checker passed one of those.

**How it showed.** `get()` never settled, and posts stayed `waiting` with no error. Both nodes were ready, and a third had been stopped.

**Cause.** The fault was at the object's host, though the holder did the waiting.

1. A node that had once shared the object stopped. Its gate at the host was shut, and then failed. The task that attends to shut gates ended.
2. Later the host sent somebody a dead reference behind that gate. Its lane was born shut, and no task was left to open it.
3. The holder matched shuttings by object and not by export, so her other saved references to that object waited too.

A second hang was of the same kind. A facet's node shut a lane, and dropped its session when that became empty. The sender's side outlived it, and was never told of the opening.

**Fix.** Each link's tick reviews its gated lanes, the holder matches the export, and a session stays while it has a shut lane.

**A wrong guess** was that export numbers are reused.

**Tests.** `cases/sharers_stop.rs` and `cases/reopened_in_a_stop.rs`. Those four failed in 10 of 10 runs of 0.5.0.
The simulator now requires that no working reference is shut once all is quiet. That has not been seen to fail, and may not reach either hang.

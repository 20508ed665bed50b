# 9.923: paused downloads keep memory outside the budget

**Found by** a model testing a node at its limits.

**How it showed.** A viewer began 1,700 downloads, read the first piece of each, and kept the streams. The node aborted at 1 GiB, and reported 0.4 MB of its budget as used.

**Cause.** A batch ends by finding the stream pending, which had started the next read of 512 KiB. Its result stayed in the stream. And a stream was charged only as one export.

**Fix.** A file's stream owns no chunks. They are in one small cache for the node, whose oldest are dropped and read again if wanted. Every stream's state is charged with its peer's references, so more are refused at the budget.

Not reading ahead would have left the same bytes behind each cancelled call. Charging them would have let paused readers keep a tenant's other readers out, and could deadlock with the brake on replies.

**Tests.** `paused_downloads_stay_within_the_budget` and `unread_streams_are_charged_and_refused_at_the_budget`.

**Cost.** The cache takes up to a sixteenth of the budget, from 4 to 64 MiB, beside it. A download that resumes after many others may read 512 KiB twice.

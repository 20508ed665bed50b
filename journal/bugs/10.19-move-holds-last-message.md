# 10.19: an object is freed late if a move holds its last message

**Found by** the audit, on busy cores, and traced by a model from its records.

**How it showed.** Two objects at a keeper were freed 62 and 71 s after their holder let go. Another run had three, after up to 88 s, which were not traced.

**Cause.** A try at a hand-back holds other nodes' messages while its own work goes on, for up to 40 s. This one held them for 31 s, and was then [put off](4.19-gate-ends-before-its-sends.md), so they ran.
Their sender had been cut off 3 s before, and a silent holder's exports stay for 42.5 s. That leaves a message only 17.5 s of waiting.

**Fix.** None was built. A try that will be put off could end after 10 s, even while it has work. But a busy tenant nearly always has some send on a promise, so that would use up the one
postponement that protects such sends from being lost. Dropping the held messages would lose them too. A late free costs less than either.

**Test.** The expected failure `move_holds_last_message.rs`. It passes without the 30 s of work.

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

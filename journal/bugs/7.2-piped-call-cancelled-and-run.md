# 7.2 A piped call was reported cancelled, and ran

**Found by** a model testing the core, and one that checked a record of requests: 28 and 57 of about 435,000 `Cancelled` calls had run.

**Cause.** A caller that timed out forgot its question, and took back everything piped on it as if the host had declined that. The host knew nothing of it, and ran them. A call whose own timer then fired looked unsent.
One with no deadline failed by its parent's. The simulator had been taught to excuse the second (cdb6e3b).

**Fix.** Only the host says whether a piped call ran. The caller sends Finish behind its Cancel, and keeps the question while a piped call waits. A host whose method is still running declines them at once.
This is carried over from 832e36d, and `piped-on-late-calls.md` there has the options that were rejected: waiting for the method, which may hang, and cancelling each piped call, which cannot stop a one-way message.

**Tests.** `cases/piped_on_late_call.rs`, and two races in the simulator's `cancelling.rs`. The simulator now lets a call time out and still run only if its own caller gave up on it.

**Cost.** A piped call with no deadline of its own fails a round trip later, or with the link if its host is silent.

# 9.1 A log line that could not be written hung the node

**Found by** a model reading the code, and one trying other systems' public bug reports.

**How it showed.** The reader of the log's pipe went away. After the next client left, the node answered nobody, while `/healthz` and `/readyz` said 200. A pipe that nobody read did the same.

**Cause.** Lines were written by the thread that made them, under the node's lock. A failed write panicked in the logger's own error report, and a full pipe blocked. Nothing noticed that the worker had died.

**Fix.** `grano node` hands lines to a thread of `tracing-appender`, and drops them if 10,000 wait or the write fails. A panic on a worker outside a job, on the watchdog or on one of the ledger's threads
aborts the process, so that its supervisor restarts it. A panic in a group's task fails the ledger, as a failed disk does.

A model that tried to break this put standard output in the same log. "Serving as" then ended the node or blocked its signals, so that line has a thread too.

**Tests.** `logs.rs` in grano-cli, `a_worker_that_dies_ends_its_process` in grano-runtime, and `a_panic_in_a_group_fails_the_ledger` in grano-ledger. The guards of the ledger's three threads have no test, since no panic is known that reaches them.

**Cost.** The last lines before a kill can be lost. A program whose own subscriber panics on a worker now aborts, where it hung.

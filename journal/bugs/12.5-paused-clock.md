# 12.5 Saved objects and grants failed on a paused clock

**Found by** a model following the tutorial.

**How it showed.** With a saved object, the tutorial's test failed 42 of 45 runs, and a grant for 10 minutes worked after 20. The Endo example did not say how to install Endo.

**Cause.** Tokio moves a paused clock to the next timer whenever it has no task to run. It did not know of the ledger's thread, so a wait of 30 s for a commit ended at once.
And an expiry was compared with the system's date.

**Fix.** A node asks its driver for the date, and a test network counts that from its first node's start. A node also *holds* the clock while it waits for a commit or for
its ledger to lead. On sockets that does nothing. On a test network it runs a blocking task, during which tokio leaves the clock alone (`memory.rs`).

Stopping the clock until the commit was rejected on paper: a keeper that is cut off never answers, and the timers that would notice need time to pass. So a held clock moves in steps, at
the pace of a real one. A ledger's members time their leases in real time, so a node with keepers holds it throughout.

[OCapN](../../docs/ocapn.md#a-javascript-client) now has the install step.

**Cost.** A test with keepers gains nothing from a paused clock. `expires_at` takes the network's date, which is ahead of the system's once time has been skipped.

**Tests.** `durable/paused.rs`.

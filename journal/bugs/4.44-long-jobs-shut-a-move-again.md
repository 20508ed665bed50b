# 4.44 A stream of long jobs shut a moving ledger again and again

**Found by** a model testing the fix of [4.42](4.42-move-drops-sends-behind-long-method.md), which caused it.

**How it showed.** A worker ran 45 s jobs, and a client submitted one every 45 s. During a drain, another tenant's calls were held for 40 s of every 45.

**Cause.** The move tried again once the messages that had stalled it had started, though a newer one was waiting by then.

**Fix.** It serves until those objects have no one-way message queued at all. To refuse new ones was rejected, since a facet's refusal would go to nobody.

**Test.** `a_stream_of_long_jobs_does_not_shut_a_moving_ledger_again_and_again`.

**Cost.** If that queue is never empty, the move takes ten minutes, and then drops what does not start within 40 s ([4.41](4.41-stuck-send-keeps-ledger-away.md)).

**Open.** If each job queues its successor only after it has started, the queue is empty for a moment, and the move tries again. The same tester showed that on the fix.
To wait for the running method as well would let any endless one put every move off, and was not built. 4.42's fix stays, since without it those messages are lost. The expected failure is `job_chain_shuts_ledger.rs`.

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

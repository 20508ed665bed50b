# 8.16 Calls of 30 kB on a slow path cost a node its ledger

**Found by** a model trying to break the fix of [8.13](8.13-backlog-takes-ledger.md).

**How it showed.** A home made 400 echoed calls of 30 kB to its keepers' nodes, over one line of 1 Mbit/s. Its lease lapsed after 2 s and did not come back in 40 s. With bodies of 40 kB it never lapsed.

**Cause.** A heartbeat can pass what is unsealed, but waits for the batch that is leaving and for the whole of its own. Batches are sized to the path, but a body of up to 32 KiB went into one whole, whatever that size was.

**Fix.** While a link is busy, a tenant's body that is longer than its batches goes in chunks, as a larger one does. On a path whose window is over 64 KiB nothing changes. Receivers already took an upload of any size.

**Test.** `a_node_s_own_calls_and_replies_pass_bodies_that_could_go_whole`, in `grano-sim/tests/races/slow_paths.rs`. The first case then kept its lease for all 40 s behind a queue of 50 ms.
Behind one of 300 ms, shared by all four directions, the lease lapsed six times, for up to 2 s, and there was no election. Bodies of 40 kB did the like before.

**Cost.** On a busy slow path, a call of 8 to 32 KiB on a promise waits for that promise, and a later small reply can pass a reply of that size.

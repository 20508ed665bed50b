# 4.923: a holder who was receiving a large reply got no passes

**Found by** a model testing references that follow.

**How it showed.** Alice was getting 6 MB over a link of 1 MB/s when its host moved. All her references broke, and about 95 accepted messages were lost.

**Cause.** Moved had to follow all her replies, and those got 1 s after the cut.

**Fix.** An unsent reply keeps the hold open like a running call. Before Moved, the host voids the replies that are left of objects that follow, and fails their calls as `Interrupted`.

**Test.** `a_reader_who_falls_silent_costs_no_message` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix. It stages the unsent replies, since the test network has no bandwidth.

**Cost.** A slow download can keep a hold open for its 4 s.

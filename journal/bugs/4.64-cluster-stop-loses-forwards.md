# 4.64: a cluster's stop lost forwards, and counted none

**Found by** a model testing stops and moves on real processes.

**How it showed.** All three nodes were told to stop behind a burst of 300 one-way messages through a facet. Between 30 and 106 were lost, and the logs counted at most one.

**Cause.** The target's node cut while the facet had more to forward, which is [4.63](4.63-move-loses-far-forwards.md). And a forward that was answered with an error gave up its token as if it were done, as did the messages behind it.

**Fix.** With 4.63's, the target waits. A trail now counts each message that it loses, and each that then finds its reference broken.

**Test.** `a_facets_stop_counts_the_forwards_that_it_loses` in `durable/senders.rs`.

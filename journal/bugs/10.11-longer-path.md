# 10.11: a longer path looked like a queue

**Found by** the audit, when a firewall lifted and 11 ms of delay were added at once.

**How it showed.** A busy link on a lossy path crawled for 10 to 20 s.

**Cause.** The least round trip was still the old path's. The extra delay passed for a queue, so each random loss cut the window until that least had aged out.

**Fix.** The least is measured afresh after an outage and at a new address, as in commit 832e36d. A route can also change with neither. So it is also measured afresh once the window has been cut to a third of what was in flight, and the queue is no shorter. A queue of the link's own would have shrunk.

**Cost.** A queue that others keep full looks the same, and is accepted as a part of the path sooner than the 10 to 20 s that it took.

**What is left.** A link that was nearly idle when its path grew has nothing to cut, and is slow for the rest of those seconds if it then gets busy.

**Test.** `a_lossy_path_that_gets_longer_is_not_taken_for_a_queue`, in `grano-transport`.

**A second cause.** The first acknowledgement after an outage may be for a datagram from before it. The outage was taken to end when that one was sent, so the whole window after it counted as lost: 6,653 datagrams on a clean path, in `what_went_into_a_firewall_is_not_counted_as_lost`. It now ends when the acknowledgement arrives, and none count.

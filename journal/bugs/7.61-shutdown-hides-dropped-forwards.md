# 7.61: a stop does not count the forwards that it drops

**Found by** a model trying to break the fix of 7.55.

**How it showed.** Alice sent 100 one-way messages of 1 s through a facet, and shut down. That reported nothing, and 61 arrived. Before the fix of 7.55 the rest started after her stop.

**Cause.** Her Goodbye withdraws her [mandate](../mandates.md). She counts what Flushed has not confirmed, and that does not wait for forwards.

**Fix.** If one-way forwards of hers may have yet to start, the facet's node sends Unsettled ahead of Flushed, asks their targets, and sends Settled once they have. Until then her node keeps the session, and the count that Flushed would have cleared.
A facet's node that stops sends Settled before its Goodbye, or two nodes that stop together would count what has started.

| Option | Why not |
|---|---|
| Flushed waits for forwards | Every drain would wait for them too, and more moves would give up. |
| The facet's node says how many it holds | It needs a new frame, and cannot say so once it is cut off. |

**Costs.** No new frame, but Unsettled can now come in a live session. The count is of all that the Flush asked after, so it can be too high. A facet's stop can take a tick longer.

**Tests.** `a_stop_counts_the_forwards_that_it_gives_up_on_and_no_others` and the next, in `durable/left_forwards.rs`.

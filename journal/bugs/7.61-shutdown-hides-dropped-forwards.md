# 7.61: a stop does not count the forwards that it drops

**Found by** a model trying to break the fix of 7.55.

**How it showed.** Alice sent 100 one-way messages of 1 s through a facet, and shut down. That reported nothing, and 61 arrived. Before the fix of 7.55 the rest started after her stop.

**Cause.** Her Goodbye withdraws her [mandate](../mandates.md). She counts what Flushed has not confirmed, and that does not wait for forwards.

**It is open.** No fix was tried. The facet's node would have to tell her how many it holds.

Its expected failure is `grano-known-issues/examples/case/cases/shutdown_hides_dropped_forwards.rs`.

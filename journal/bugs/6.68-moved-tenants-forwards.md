# 6.68: a moved tenant's forwards start after her removal

**Found by** a model testing stops and moves on real processes.

**How it showed.** Carol sent 600 messages through another node's facet, moved, and was removed. About 148 started in the next 15 s. With no move, none did.

**Cause, by reading.** Her messages have started at the facet, so her old home ends her session as flushed. Her forwards outlast that on purpose, and no [lease](6.39-old-home-delivers.md) covers them.

**It is open, and no fix has been tried.** The likeliest is for the facet's node to answer her Flush only once her forwards have started, and to pass Suspend on.

Its expected failure is `grano-known-issues/examples/case/cases/moved_tenants_forward_outlasts_her.rs`.

# 4.71: a neighbour's busy facet defeats an idle tenant's move

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A client streamed one-way messages to a facet, with `ready()`. Another tenant's move off that node gave up after 45 s.

**Cause.** The fix of 4.56 brought it. `Drain::is_lull` wants no message waiting to be forwarded at any staying tenant, and a forced lull refuses none of those.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/busy_facet_blocks_move.rs`.

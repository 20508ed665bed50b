# 9.37: `ready()` on a facet lets a long backlog form

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A sender who awaited `ready()` got 8,000 messages into a facet within a second, though its target took 10 ms for each. An idle neighbour's move waited for them, and gave up after 45 s.

**Cause.** A ration follows how long a sender's own messages wait to start. A facet's method starts at once, and its forwards count against its own tenant. So only the windows of 1 MiB slow her.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/ready_ignores_facets_target.rs`. No fix was tried. Her meter would have to count a forward as waiting until its start, which a target on another node does not report.

# 10.33: a cycle between tenants outlives a dropped node

**Found by** a model reviewing release 0.4.0.

**How it showed.** Two tenants' objects held each other, and their node was dropped. They were still there after 70 s. With `shutdown` they are freed.

**Cause.** Not traced in full. Dropping a node stops its workers without the steps of a stop, so nothing is left to collect the cycle.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/cycle_outlives_dropped_node.rs`.

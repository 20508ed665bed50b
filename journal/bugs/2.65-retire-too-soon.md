# 2.65: a node retires while others still need it

**Found by** a model testing the operator's tools.

**How it showed.** A node that was added during a retirement got the retiring node as a keeper, and both commands succeeded. Separately, a tenant stayed `arriving` for good: its destination had died in mid-move, and its source then retired.

**Cause.** `retire` lists the fleet once, at its start, and `keep_for` ignores that the node is retiring. It checks unfinished moves to the node, but not from it.

**It is open.** Its expected failure is `grano-known-issues/scripts/retire_beside_add.py`. That shows the first half.

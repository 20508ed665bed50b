# 10.301: several small cases are much slower than in 0.5.0 (open)

**Found by** [timing the two in turn](../stride-and-smaller-tables-beside-0.5.0.md). Between quiet runs, `cores --size 1` made 0.41 of 0.5.0's calls, `create` 0.63, `local` 0.75 and `tenant --size 4` 0.78.

**It is not traced,** and counts of instructions do not show it. The callers in `cores` and `tenant` keep a fixed number of calls in flight, so the first suspect is the [stride](../stride.md), which makes a loaded host answer later.
It cannot be the whole cause: `cores --size 1` was at 0.79 before it, `create` at 0.78 and `local` at 0.89.

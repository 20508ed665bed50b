# 10.301: several small cases were much slower than in 0.5.0 (open in part)

**Found by** [timing the two in turn](../stride-and-smaller-tables-beside-0.5.0.md). Between quiet runs, `cores --size 1` made 0.41 of 0.5.0's calls, `create` 0.63, `local` 0.75 and `tenant --size 4` 0.78.

**The cause** of the first was not the stride. A caller with a thousand calls in flight sent a packet every 30 µs, and woke its host for each. [Slices now grow with the backlog](../slices.md), which `a_few_requests_leave_in_short_slices_and_many_in_thirds` holds.

**What is left.** `share --in-flight 64`, `open` and `save` make about 0.95 of 0.5.0's rate, which is not traced. The fall of `create` and `local` did not show without link-time optimisation, so their smaller fixes have yet to be timed with it.

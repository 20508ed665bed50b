# 10.18: the benchmark counted working references as broken

**Found by** a model timing the fixes of links. On a machine that was short of CPU, `handoff-race` reported 12 broken references that no fault explained, where c7a24b3 reported none.

**How it showed.** On three cores it reported 752. Printing the failure of each showed that none had one. All were desks on the two nodes that had been restarted.

**Cause.** A peer opens a desk again when it breaks, or when word comes that its node has restarted, and counted it as broken either way. Under overload that word came long after the desk had been opened in the node's new life.

**Fix.** Such word leaves alone a desk that no fault can have touched. The desk is still watched, and counts if it does break. The same run then reported none.

**Cost.** None.

**Test.** `late_word_of_a_restart_counts_no_working_reference_as_broken`, in `grano-cli/tests/bench.rs`. Without the fix it counts 125.

# 10.42: `bench run` ignored some of `--cores`, and misdated its log

**Found by** a model trying the new options with bad input.

**How it showed.** With more lists than nodes, or with a core that the machine lacks beside one that it has, the run was valid and passed. Its figures were then for other cores than its command named.
A list of only missing cores failed with "cannot honour `nodes`". And each line logged during setup was dated about -86,398 s.

**Cause.** Only `ramp` counted the lists, and the kernel drops a missing core in silence. Until setup ends, the run's clock takes the load to be a day away.

**Fix.** The cluster counts the lists, and each core is tried as it is parsed. Comparing with the command's own affinity would refuse a supervisor that is pinned apart from its nodes. Lines from before the load say `in setup`.

**Tests.** `cores_that_cannot_be_honoured_are_refused`, and the trace's test beside it.

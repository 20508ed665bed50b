# 10.922: a peak collapsed when its machine lost CPU

**Found by** a model looking for the main job's limits, with `workloads/revocable-peak.toml` on a machine whose host withheld CPU. Busy loops beside `bad-minute` show it too.

**How it showed.** Over a million errors, and half as many starts. Nodes ran three to five workers on little more than a core.

**Cause.** By the clock, a thread that has lost its core looks full or slow. Each of those brought in another thread, which waited for a core too, and for the first one's locks.

**Fix.** The runtime asks the kernel how long its threads wait for cores, and [then uses fewer](../short-of-cores.md). That entry has the trials, the figures and the costs.

**Tests.** In `grano-runtime`, `a_thread_that_only_lacks_a_core_keeps_its_sockets` had 322 takeovers in 2 s without the fix, where 67 are allowed. `an_overloaded_node_keeps_about_as_many_workers_as_it_gets_cores` fails too. `one_that_is_blocked_still_loses_them` guards the other side.

**What is left.** Beside busy loops on a third of the cores, `bad-minute`'s surge no longer fits. It still has errors, and takes over 2 s to recover.

No node hung in about fifty starved runs, and none of their reports had a violation. None had a fault, so that says little of 10.321.

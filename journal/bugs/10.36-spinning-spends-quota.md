# 10.36: spinning spent a container's CPU quota

**Found by** a model running a node under a cgroup quota. At 10,000 calls a second the kernel stopped it 80 times in 8 s, and a bystander's p99 was 49 ms.
With spinning switched off it was stopped once or never, the p99 was 0.6 and 0.9 ms, and it used 0.27 and 0.37 cores instead of 0.50.

**Cause.** [Spinning](../spinning.md) assumed that an idle core is free. Under a quota it is charged, and once the quota is spent every thread waits for the next period.

**Fix.** A worker does not spin for work if the process can keep fewer cores busy than it may run on. The standard library reads the quota, for both versions of cgroups.

**Not taken.** A setting would leave the default wrong in most containers. Spinning only while the quota has room needs the kernel's counters on every period, and the quota may be shared with other processes.

**Cost.** Under a quota, a call in a quick conversation takes as long as it did before spinning: about 186 µs instead of 65 on loopback.

**What is left.** The library rounds a quota up to one core, so a fraction of a core is missed if the process is also confined to a single core. The quota is read when a worker starts.
A wait for a lock still spins, for up to 2 ms. The fix itself was not run under a real quota.

**Test.** `a_process_with_a_cpu_quota_never_spins`.

**Checked against mock cgroup files** of both versions, in a private mount namespace. On four cores, quotas of 0.5 and 3.5 stopped the spinning, as did one of 2 on the parent group. No quota, a malformed one, or one of 4 left it on.
Half a core on one core left it on too.

**That last case** was fixed with [the containers](../containers.md). The runtime now reads the quota itself, in `cgroup.rs`, and keeps its fraction. The test above has that case, and two more in that file have both versions of cgroups.
It has still not been run under a real quota.

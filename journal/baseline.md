# The baseline

The tag `baseline` is commit `fb4c760111fc`: the first version that ran the main job's workloads with every promise checked. It already had keepers, faults in the load generator and the OCapN wire, which were built alongside.

## As it first ran

One full run each, a few commits before the tag, on a 32-core machine at a load average of 36 to 68. The latencies say little.

| Workload | Verdict | Share p99 | Cores | Memory |
|---|---|---|---|---|
| `brindlewood.toml` | valid; no violation, bystander error or leak | 58.9 ms | 6.1 | 6.0 GiB |
| `strangers.toml` | the same | 745 ms excess | 5.7 | 6.7 GiB |

## Against a later version

`brindlewood.toml` cut to 30 s, alternating on an otherwise idle 32-core AMD EPYC (family 25) virtual machine. Every run was valid and clean.

| Run | Commit | Share p50 / p99, ms | Call p99, ms | Cores | MiB | Seconds that its CPUs waited for the hypervisor |
|---|---|---|---|---|---|---|
| 1 | `baseline` | 4.99 / 122.9 | 145.4 | 7.93 | 6,035 | 163.6 |
| 2 | `2847838` | 0.99 / 1.79 | 5.1 | 5.82 | 2,709 | 0.2 |
| 3 | `baseline` | 0.71 / 3.42 | 4.2 | 7.30 | 5,357 | 0.4 |
| 4 | `2847838` | 1.09 / 32.5 | 21.8 | 6.03 | 2,642 | 18.7 |
| 5 | `baseline` | 0.64 / 3.10 | 4.0 | 6.89 | 5,689 | 0.2 |
| 6 | `2847838` | 1.00 / 1.77 | 5.1 | 5.88 | 2,718 | 0.2 |

Runs 1 and 4 lost their CPUs to other tenants of the host. The later version halves the p99 and the memory, and saves a fifth of the cores. It pays with a median share 0.3 ms slower and a call p99 1 ms slower, which are its naps and its longer hold.

Three full-length runs of each, alternating on the same kind of machine, after the work on naps and workers:

| Commit | Share p50, ms | Share p99, ms | Call p99, ms | Cores | GiB |
|---|---|---|---|---|---|
| `baseline` | 0.73, 0.70, 0.66 | 3.14, 3.17, 2.88 | 4.0, 4.0, 3.8 | 7.37, 7.25, 7.09 | 6.09, 5.17, 5.23 |
| `dd7977e` | 0.73, 0.71, 0.72 | 1.62, 1.50, 1.54 | 5.1, 5.1, 5.1 | 5.93, 5.80, 5.83 | 2.81, 2.78, 2.80 |

## Known faults in the baseline

Do not run it for real. An open that stalled across a revocation could outlive it; exports could linger past 60 s; one-way sends could be lost at two quotas; and a good ticket could be refused during a takeover.

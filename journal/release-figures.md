# The figures of release 0.1.0

These were measured before the counted tables and the datagram transport. [performance.md](../docs/performance.md) has today's.

Every figure is with TLS, signatures, leases and default settings. Runs on many machines are in [scale.md](../docs/scale.md), and tickets and saved
state in [persistence.md](../docs/persistence.md). Two kinds of 32-core virtual machine were used, with 125 GiB and Linux 6.18. Compare figures only within one.

| Name | Processor | Conditions |
|---|---|---|
| A | AMD EPYC, family 25 | Nothing else running. Three runs, alternating with the tag `baseline` or with the peer. |
| B | AMD EPYC, family 26 | Nothing else running, but a shared host: the same run varies by a fifth from hour to hour. One run. |

## The main job

```sh
cargo run --release -- bench run workloads/brindlewood.toml
```

That is 2,000 peers on ten nodes, 6 million objects, and 300,000 messages and 20,000 shares a second. Cores and memory include the load generator and the checker.

| | Share p50, ms | Share p99, ms | Call p50 / p99, ms | Cores | Memory, GiB |
|---|---|---|---|---|---|
| Target | | 5 | | 4 | 3 |
| grano on A | 0.71 to 0.73 | **1.50 to 1.62** | 2.5 / 5.1 | **5.8 to 5.9** | **2.8** |
| `baseline` on A | 0.66 to 0.73 | 2.88 to 3.17 | 1.7 / 3.8 to 4.0 | 7.1 to 7.4 | 5.2 to 6.1 |
| Ratio of medians to `baseline` | 1.03 | 0.49 | 1.45 / 1.26 | 0.80 | 0.54 |
| grano on B | 0.62 | 1.92 | p99 5.1 | 4.9 | 2.8 |

One second of the run on B had a p99 of 80 ms; on A no second passed 2.6 ms. Ordinary calls are slower than at `baseline` because a busy node holds them for up to 2 ms, and runs hand-offs first.

**The cores miss their target.** On B about 17% go to packets in the kernel, 14% to Ed25519, an estimated 11% to going to sleep and waking, 8% to the ledgers and 4% to TLS. The rest is the runtime and the generator,
much of it cache misses. Longer naps would save cores at about 0.4 ms of p99 each, and the p99 comes first.

[Erlang's plain form](../peers/README.md#the-main-job-in-erlang) keeps no objects and encrypts, signs, saves and checks nothing. In one pass on A it took 7.4 cores for a p99 of 1.9 ms.
grano took 6.3 cores in that pass, 0.84 of Erlang's where the aim was half, and had a p99 of 3.5 ms; the hypervisor took processors away at times during it.

### A faster build

```sh
rustup component add llvm-tools
packaging/build-with-profile.sh
```

This builds the command twice, the second time laid out by what a short load ran. On an 8-core virtual machine it took 14% fewer cores than the ordinary build for half of the main job, both with thin LTO.
`micro call` does not change. No other figure here uses it.

The command allocates with jemalloc, with huge pages and one arena. A program with millions of references can copy those lines from `crates/grano-cli/src/main.rs`.

## Other workloads

*Excess* is a share's time beyond its travel time, for bystanders. Cores include the relay that adds delay and loss. All but the last were valid, with no violation, bystander error, lost ticket or leak.

| Workload | Machine | p99 excess, ms | Target | Cores | Also |
|---|---|---|---|---|---|
| `strangers`, 30 s | A | 1.9 to 2.3, cold shares too | 5 | 8.1 to 8.3 | |
| `storm` | A | 5.2 to 5.6 | 10 | 8.4 to 8.6 | The worst second after warm-up had 16 to 24 ms, against a limit of 50. Every fault recovered within 2 s. |
| `lossy` | B | 2.0 | 60, then 10 | 1.1 | Plain TCP gives 166 ms on a shortened run. |
| `bulk` | B | 7.6 | 25 | 2.7 | |
| `stale-restore` | B | 1.9 | 25 | 6.4 | Recovered in 1 s. |
| `handoff-race` | B | 6.1 | | 4.0 | |
| `gc-churn` | B | 6.8 | | 5.3 | 21.5 million drops, 19.3 million decrements, and no packet only for them. |
| Four times the main job's rates, on 20,000 peers, 20 s | A | 4.3 to 6.5 | | 21 to 23 | |
| `brindlewood-x10`, 25 s | B | overloaded | 10 | 28 | **A miss.** It carried 190,000 shares and 1.1 million messages a second, and refused the rest. No promise was broken. |

A node that needs a second worker pays for it in cache misses: one node's part of `brindlewood-x10` takes 2.5 cores, so all fifteen would need 38. Seven times the main job's rates over those 60 million objects
does not fit either. [The journal](several-workers.md) has the profile and the attempts.

## Many machines

All of Brindlewood on virtual machines of one core, with the ten busiest larger. One run each. The floor is a bare TCP echo of the same traffic on the same machines.
[scale.md](../docs/scale.md) has the method, the builds that ran, the rest of the results and how to size a cluster.

| Machines | Share p99, ms | Floor, ms | Against the targets |
|---|---|---|---|
| 100 | 104 | 113 | Within twice the floor, but not 10 ms. At 1.5 times the load, calls begin to be refused. |
| 250 in three regions, with 0.5% loss and faults | 55 excess | 71 | No violation, lost ticket or bystander error. Release 0.1.0. |
| 1,000 | 31 | 34 | Within twice the floor, but not 10 ms. No violation or error, at twice the load too. |

A third of the federation returning from a cut is a miss: saturated one-core hosts refuse bystanders' calls.

![Share p99 against load](plots/scale-load.svg)
![Each second's p99 around the faults](plots/scale-faults.svg)

## Beside other systems

```sh
peers/compare.py
```

[The method](../peers/README.md) is one core for each party and 64-byte payloads. Three passes on A. Each side has its best setting, and each ratio is from within one pass.

| Case | grano | Best peer | Ratio | Target |
|---|---|---|---|---|
| Calls a second | 1.20 to 1.58 M | Erlang, 449,000 to 493,000 | 2.4 to 3.3 | 2 |
| One-way messages a second | 2.32 to 2.41 M | Erlang, 798,000 to 955,000 | 2.5 to 2.9 | 2 |
| Shares a second | 216,000 to 263,000 | Erlang, unsigned, 93,000 to 103,000 | 2.3 to 2.7 | 2 |
| Create, call and drop, a second | 654,000 to 709,000 | capnp-rpc, 93,000 to 117,000 | 6.1 to 7.6 | 3 |
| One call at a time, median | 104 to 117 µs | Bare TCP, 80 to 100 µs | 1.17, 1.21 and 1.29 | 1.2 at most: narrowly missed |
| An export and its import | 155 to 160 bytes | capnp-rpc, 636 to 722 | 0.22 to 0.25 | 160 bytes |
| A session with one reference, the larger end | 254, 255 and 274 bytes | capnp-rpc, 6,466 | 0.04 | 256 bytes: borderline |

grano's best is with 1,024 operations in flight; with 64 its lead is small or none. Sizes move in steps of a 2 MiB page, which is 21 bytes for each session.

## Cores

`grano bench micro cores --size N` on B: one host with N cores, called by N one-core nodes.

| Cores | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Millions of calls a second | 1.92 | 1.98 | 3.04 | 5.02 | 7.95 |

Methods of one peer that take under 10 µs run on one thread at a time, so a single tenant tops out near 2 million calls a second.

## Other operations

`grano bench micro CASE` on B.

| Case | Result |
|---|---|
| `local`: calls within a node | 1.8 M a second |
| `chain`: ten pipelined calls | 75,000 chains a second |
| `call --size 1000000`, and `8000000` | 1,190 and 99 a second |
| `references`: 1,000 handed off in one message, and each called | 4.9 ms |
| `hot`: one object, four calling nodes | 1.7 M calls a second |
| `open`: a ticket and its first call | 169,000 to 244,000 a second, in four runs |
| `save`: changes to saved objects, with no keepers | 116,000 to 342,000 a second, in four runs |
| `hold --size 4000000` | 155 bytes for an export and its import. The slowest call while the tables grew took 11 ms. |
| `break`: a node dies with a million references each way | Noticed after 10.1 s, all broken 0.5 s later, all freed after 22.5 s more. The slowest bystander call took 14 ms. |
| `startup`: from a new process to its first reply | 31 ms |

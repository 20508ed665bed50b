# Earlier builds on many machines

These runs are of builds before `c7a24b3`, most of them over TCP. [scale.md](../docs/scale.md) has the latest.

## Thirty machines, with delay and loss

Each figure is the median and range of three runs on new seeds, alternating with release 0.1.0 (`94158cd`, with today's harness). Every network loses 1% of packets each way. Times are in ms.
No run broke a promise or a reference, or had an error.

| Workload | Figure | 0.1.0 | Datagrams (`dbbeb7a`) | Goal |
|---|---|---|---|---|
| `federation` | Share excess, p99 | 39 (39-40) | 6.0 (5.2-6.3) | 5, **missed** |
| | Share excess, p99.9 | 70 (69-74) | 19 (14-20) | 60 |
| | Call p99; the longest round trip is 50 | 92 (92-94) | 57 (56-57) | 60 |
| | Cores, all nodes | 13.5 (13.4-13.9) | 15.4 (15.1-15.5) | |
| `lossy` | Share excess, p99 | 2.5 (2.0-4.4) | 2.8 (2.7-2.9) | 2, **missed** |
| | Share excess, p99.9 | 41 (3.9-43) | 4.5 (4.5-5.1) | |
| | Call p99; the round trip is 40 | 145 (145-150) | 42 (42-42) | 95 |
| | Cores, all nodes | 1.55 (1.54-1.61) | 2.15 (2.07-2.16) | |
| `write-then-share` | Share excess, p99 | 2.2 (2.1-2.6) | 2.9 (2.8-3.7) | 5 |
| | Share excess, p99.9 | 40 (34-40) | 4.9 (4.7-6.7) | |
| `first-meetings` | Excess on a new link, p50 | 121 (121-121) | 44 (43-44) | |
| | Excess on a new link, p99 | 373 (373-385) | 52 (52-52) | 50, **missed** |
| | Cores, all nodes | 4.2 (4.1-4.3) | 5.7 (5.4-5.7) | |
| `micro bulk` | MB/s at a 40 ms round trip | 17 (14-17) | 80 (77-85) | 50 |
| | Small calls beside it, p99 | 1,762 (268-2,156) | 91 (89-91) | |

Datagrams cost 14% more CPU in `federation`, and 34 to 39% more on quiet links, where the median share is also about 0.4 ms slower. The three misses are by 0.8 to 1.7 ms. That is within the clocks' error
bound for `federation` and `lossy`, and their causes were not traced. In `federation` each of the 40 slowest shares of a run was 51 to 68 ms late, nearly all on one leg: about one retransmission on a long path.

The machines were virtual, with 4 AMD EPYC cores each, on Linux 7.3. Their packets cross a tunnel, at a 1,500-byte MTU, that runs on the same cores and adds the delay and loss. Speeds differ between machines by up to a factor of two.
The lowest round trips were up to 1 ms under those asked for, so the excess is understated by about as much. The clocks' error bound was 3 to 4 ms in `federation`, and at most 2 ms otherwise.

Each run used [`grano bench machine`](../docs/bench.md#on-many-machines) with `duration_s = 30`, of which 20 s count, `cert_ttl_s = 6`, and these other changes:

| Workload | Changes | Shares timed in a run |
|---|---|---|
| `federation` | 30 nodes, ten in each region. The full rates, but a fifth of the objects and initial tokens. | 358,000 |
| `lossy`, `write-then-share` | 60,000 objects. | 11,000 |
| `first-meetings` | 1% loss. 180 nodes and peers, six on each machine. Each machine is a site, with no delay inside. | 1,500 on new links |
| `micro bulk` | `--listen` and `--ticket`, for 10 s, on three pairs of machines at once. The release turns to the kernel's BBR. | |

[The journal](thirty-machines.md) lists every run.

## Up to 1,000 small machines, over TCP

This section and those that follow measure builds from before the datagram transport. The latest of them broke no promise and lost no ticket.
The cost of a packet set the share p99, and grano's was about that of a bare TCP echo. Both missed the target of 10 ms. The other target, twice the echo, was met at Brindlewood's own load.

The ten busiest nodes had 4 or 8 cores, and the rest one core and 4 GiB. All were virtual machines whose packets, at a
1,500-byte MTU, cross a tunnel that runs on the same core. Their speeds differ by up to a factor of two, between machines
and between sets, so compare a figure only with the echo beside it. On up to 250 machines the tunnel sends a burst of its own
every 2 s. On 1,000 it sets up a path when it is first used, which slows first meetings.

Each figure is **one run** of 18 to 100 s, whose first 10 s do not count. Every node has two keepers, and the checker is on.
Share times span two clocks, with an error bound of 6 to 11 ms in the worst case.
† marks release 0.1.0, which was not compared with the latest of those builds on the same set.
[bench.md](../docs/bench.md#on-many-machines) has the commands. The floor is the same command with `echo` in place of `machine`:

```sh
grano bench echo brindlewood.toml --set nodes=100 --index 17 --hosts 'host{}:7401' --start 1800000000 > 17.json
grano bench echo brindlewood.toml --set nodes=100 --merge *.json
```

The echo sends the same messages, and each share as three hops, over plain TCP with nothing encrypted, stored or
checked. It never holds a packet back to merge it with the next, which is why grano can beat it. Without `--index` it
runs all its nodes on one machine.

## A clean network

| Machines | Load | Share p50 / p99, ms | Echo p50 / p99, ms | Call p50 / p99, ms | Cores, all nodes | Errors |
|---|---|---|---|---|---|---|
| 1,000 | all | 4.0 / 31 | 3.6 / 34 | 3.3 / 28 | 53 | 0 |
| 1,000 | twice | 5.7 / 93 | 6.0 / 75 | 4.5 / 100 | 73 | 0 |
| 250† | all | 2.2 / 17.7 | 1.8 / 14.7 | 2.1 / 14.8 | 22 | 0 |
| 100 faster† | half* | 2.1 / 10.8 | 1.8 / 10.9 | 2.0 / 8.8 | 10 | 0 |
| 100 faster† | all | 3.0 / 57 | 3.6 / 61 | 6.2 / 55 | 16 | 0 |
| 100 faster† | 1.5 times | 4.9 / 81 | 17 / 86 | 12 / 79 | 17 | 0 |
| 100 slower | all | 16 / 104 | 28 / 113 | 16 / 94 | 19 | 0 |
| 100 slower | 1.5 times | 31 / 557 | 51 / 147 | 34 / 360 | 21 | 213 |
| 100 slower** | twice | 75 / 778 | 74 / 172 | 62 / 508 | 24 | 3,073 |

\* Reported as invalid, because setup ran under a second into the warm-up. \** Another set, and a slightly earlier build.

So 100 machines hold between one and 1.5 times Brindlewood. Beyond that the busiest one-core hosts refuse calls with
`Overloaded`. At three times, an earlier build failed a million operations and broke 3,754 references. More than twice the load
was not tried on 1,000. "Cores" is grano's processes only. With the kernel and the tunnel, the median machine was 21% busy
among 1,000, and 56% among 100, where its host also throttled it.

![Share p99 against load](plots/scale-load.svg)

The table leaves out shares to a machine that Bob's had never met. Over [TCP](../docs/transport.md#tcp) they need three round trips
more, one more than TCP and TLS alone would. In so short a run on 1,000 machines they are common:

| Machines | Load | First meetings | Their p50 / p99, ms | The echo's | p99 of all shares |
|---|---|---|---|---|---|
| 1,000 | all | 45,484 of 236,957 | 42 / 91 | 26 / 70 | 68 |
| 1,000 | twice | 41,972 of 316,057 | 33 / 135 | 25 / 100 | 99 |
| 250† | all | 713 of 390,859 | 6.7 / 30 | | 17.7 |

In each run all nodes started together, the 1,000 within about 25 s, and on these clean networks no reference broke as they did.

Without that many machines, `grano bench run workloads/brindlewood.toml --set nodes=250` runs the nodes as processes of one.
At a tenth of the rates that took 9 cores and 36 GiB. The simulator has kept every promise with 2,000 and with 5,000 nodes, under faults:
`cargo run --release --example simulate -- --nodes 2000`.

## Three regions, loss and faults

250 machines†, with round trips of 20, 40 and 50 ms between regions and 0.5% loss everywhere. The lowest measured round
trips were about 1 ms under those, so the excess is understated by about as much.

| Fault, under the full load | Its tickets answered again after | Its peers recovered, after its end |
|---|---|---|
| 5 machines lose power for 10 s | 6.2 s | 12 s |
| 5 are paused for 14 s | 6.4 s | at once |
| 10 are cut off for 14 s | 7.1 s | 1 s |
| 3 are destroyed with their disks | 6.9 s | they live on at their keepers |

The run was valid, with no violation in 31.6 million deliveries, none of 119,381 tickets lost, and no bystander error.

![Each second's p99 around the faults](plots/scale-faults.svg)

The first five seconds are slow. The later peaks fall in the seconds in which the workload replaces broken references.

## A third returning from a cut

**This is a miss.** One of the three regions is cut off for 14 s, and the workload then replaces every reference across the
cut within 10 s. That about doubles the work of each machine. One that was already saturated falls seconds behind, and refuses
bystanders' calls with `Overloaded`.

| Machines | Load, objects | Build | References broken | Bystander errors | Worst second's p99 excess |
|---|---|---|---|---|---|
| 250 faster | all | 0.1.0 | 3.4 million | 979 | 2.4 s or more |
| 250 slower | all | earlier | 3.5 million | 23,138, and 68 broken references | over 1% failed, for 12 s |
| 100 slower | 60%, 50% | nearly the latest | 1.8 million | 3,142 | over 1% failed, for 1 s |
| 100 slower* | 40%, 40% | the latest | 1.4 million | 0 | 0.87 s; back to normal after 5 s |

\* The same load for each machine as the first two rows. Reported as invalid, because the delay was added after setup had measured
the round trips; it was in force throughout the load.

The latest has not been run on 250 machines. The first row also had one good ticket refused during a takeover, which is fixed.
In all but the third, the wall clocks were set up to 15 minutes apart and stepped again under load, to no visible effect.

![Each second's p99 around the return](plots/scale-return.svg)

## What a machine costs

| Machines | Messages a second for each | grano's cores on the median machine | CPU for each message, all nodes |
|---|---|---|---|
| 10† | 1,200 | 0.104 | 83 µs |
| 100† | 1,500 | 0.092 | 69 µs |
| 250† | 1,200 | 0.076 | 73 µs |
| 1,000 | 300 | 0.045 | 175 µs |
| 1,000 | 600 | 0.064 | 122 µs |

The cost follows a machine's own traffic and links. On 1,000 machines each further message cost 68 µs, as on 100. The rest, 0.03
cores a machine, does not grow with the load: the median machine had about 300 links, and was still making them. The ten machines
had one core each and ran a twenty-fifth of Brindlewood with equal tenants. The median node peaked at 63 to 140 MiB, checker included.

A node on a one-core machine, with two keepers, live sessions with 999 others and no traffic, used **2.0% of the core and 60 MiB**.
The whole machine, with its kernel and the tunnel, was 9.4% busy. The 999 were processes on five other machines. Pausing the node
for 4 s broke nothing. `grano bench micro idle` measures the same over loopback, without keepers.

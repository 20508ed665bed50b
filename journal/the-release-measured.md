# 0.4.0, measured

## Method

`d110e4e`, the last release, and `2902fce6` took turns on a 32-core AMD EPYC virtual machine, three runs each. Both were release builds with link-time optimisation.
0.4.0 has a few later fixes, to promises, moves, call keys and uploads. They were not timed.

Each pair of runs had a new seed: 9811, 9812 and 9813. **Each cell lists the three runs in that order.** None was dropped or repeated.
Each workload had the machine to itself, with its checker on. `federation` and `brindlewood` ran with `--set duration_s=25 --set cert_ttl_s=5`. The small cases ran four at once, on eight cores each, so their rates vary.

Each build ran its own load generator, and the newer one was changed in `865519e2` and `2347f69b`. So a part of any difference in a workload may be the generator's. That part was not measured.

The host withheld some CPU time (`steal` in `/proc/stat`), mostly in the first pair:

| Seconds withheld, all cores together | `d110e4e` | `2902fce6` |
|---|---|---|
| `federation` | **21**, 4, 1 | **64**, 3, 2 |
| `brindlewood` | 4, 0, 0 | **15**, 1, 2 |
| `rush-hour` | | **185**, 4, **53** |
| Each of the rest | Under 1 | Under 1 |

## The main job

All twelve runs were valid, with no violation, bystander error or broken bystander reference. Times are in ms. A ratio is that of the medians.

| Workload | Figure | `d110e4e` | `2902fce6` | Ratio |
|---|---|---|---|---|
| `federation` | Share p99 excess | 8.45, 3.55, 2.85 | 8.45, 3.58, 3.84 | 1.08 |
| | Call p99 | 56.3, 55.3, 55.3 | 60.4, 59.4, 59.4 | **1.07** |
| | Cores | 9.67, 9.73, 9.74 | 8.81, 8.42, 8.78 | 0.90 |
| | MiB | 2987, 2983, 2973 | 2947, 2936, 2948 | 0.99 |
| `brindlewood` | Share p99 excess | 1.74, 1.76, 1.78 | 3.01, 2.78, 2.91 | **1.65** |
| | Call p99 | 4.93, 4.93, 4.93 | 3.46, 3.33, 3.42 | 0.69 |
| | Cores | 7.66, 7.45, 7.29 | 7.15, 6.82, 7.09 | 0.95 |
| | MiB | 2832, 2830, 2825 | 2799, 2819, 2798 | 0.99 |

The main job takes 5 to 10% fewer cores, and calls on loopback are quicker. Two figures were worse in every pair: shares on loopback by about 1.1 ms, and calls between regions by 4 ms.
`federation`'s share p99, which [had doubled](workers-measured.md), is within the old range again.

The roof for `brindlewood` with these settings was 0.78 cores, from one timing of this machine's primitives. So grano takes 9 times that, or 14 times the 0.5 of the calmest earlier timing.

## `rush-hour`

| `2902fce6` | 9811 | 9812 | 9813 |
|---|---|---|---|
| Bystander errors | 0 | **2,669,470** | 27 |
| Broken bystander references | 0 | **5** | 0 |
| Share p99 excess, ms | 713 | Over 1% failed | 1,229 |
| Call p99, ms | 1,327 | Over 1% failed | 2,081 |
| Cores | 11.9 | 10.8 | 12.2 |
| MiB | 3,091 | 3,269 | 3,060 |

All three were valid, with no violation. **The second collapsed, and it was the run in which the host withheld least.** The cause is unknown: only these totals were kept, and it was not run again.

`d110e4e` needs over four minutes for this workload, and was left out. [On other seeds](workers-measured.md) it had 1.5 and 1.8 million errors, with violations, in runs that were not valid. It broke no reference.

## Small cases

| Thousands a second | `d110e4e` | `2902fce6` | Ratio |
|---|---|---|---|
| `call` | 380, 430, 584 | 689, 794, 801 | 1.8 |
| With 64 in flight | 334, 305, 386 | 203, 283, 488 | **0.85**, ranges overlap |
| With one, from tokio | 6.7, 12.6, 11.5 | 7.7, 13.7, 12.9 | 1.1, ranges overlap |
| `oneway` | 632, 918, 842 | 1398, 1367, 1128 | 1.6 |
| `share` | 83, 81, 117 | 95, 116, 152 | 1.4, ranges overlap |
| `cores --size 1` | 358, 498, 234 | 426, 757, 827 | 2.1, ranges overlap |
| `cores --size 4` | 522, 435, 472 | 1571, 1574, 1754 | 3.3 |
| `tenant --size 4` | 432, 514, 377 | 1406, 1644, 1433 | 3.3 |
| `save` | 22.9, 20.2, 31.5 | 36.3, 54.3, 53.3 | 2.3 |
| `mint` | 7.4, 13.9, 10.1 | 26.6, 19.2, 24.0 | 2.4 |
| `open` | 22.9, 31.2, 27.5 | 36.8, 37.0, 40.7 | 1.3 |

`share --in-flight 64`, `create` and `local` were queued behind `share`, with 50 s for all four. That ran out in every run of both builds, so they have no figures.

## Beside Erlang

Erlang/OTP 29.0.1 ran just after the newer build's small cases, three cases at once, with [one core for each party](../peers/README.md). It used neither encryption nor signatures, and had `delay_send` on except for the single call.

| Thousands a second | Erlang | grano's median above, over Erlang's |
|---|---|---|
| Calls, 1,024 in flight | 453, 327, 423 | 1.9 |
| Calls, 64 | 276, 232, 296 | 1.0 |
| Calls, one | 6.8, 7.0, 7.2 | 1.8 |
| One-way messages | 786, 766, 883 | 1.7 |
| Shares, 64 in flight | 63, 84, 78 | 1.5, with grano's default number in flight |
| Shares, 1,024 | 68, 66, 78 | 1.7 |

## A file of 100 MB

This is the test `files::a_large` of `grano-cli`, on three nodes of the release build. It passed each time. `d110e4e` has no files.

| | `2902fce6` |
|---|---|
| Upload, s | 4.5, 4.0, 4.2 |
| Download and comparison, s | 0.31, 0.26, 0.27 |
| A neighbour's save p99 before, ms | 2.5, 2.2, 2.1 |
| During the upload | 5.2, 4.7, 7.1 |
| During the download | 5.8, 5.0, 7.1 |
| Most memory of any node, MB | 47, 42, 42 |
| Most written by any node, MB | 205, 205, 205 |
| Most on any node's disk, MB | 132, 129, 128 |

## Not measured

`bench ramp`, `micro scale`, `federation` on three nodes, `storm`, and the main job beside the first baseline, `fb4c760`.

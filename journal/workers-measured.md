# Link locks and workers, measured

## Method

`d110e4e` and `178b2566` took turns, three runs each, on a 32-core AMD EPYC virtual machine. The workloads had seeds 9401 to 9403, and their checker on. All but `rush-hour` ran for 25 s.
Up to five cases ran at once on separate sets of cores, so rates vary. The host stole much time in the release's second run. Each cell is the median and the range.
The gains include the port's, which has [its own figures](the-port-measured.md). The locks were not timed apart from the workers.

| `bench ramp`, thousands of messages a second | | Against one core |
|---|---|---|
| One core | 176 (176-193) | |
| Four | 414 (377-414) | 2.4 (1.95-2.4) |
| Four whole nodes on those cores | 456 in each | 2.6 |

At the step that failed, the node used 2.5 to 3 of its four cores, and its neighbours 0.8 to 1 of theirs.

| Thousands a second | `d110e4e` | `178b2566` | Ratio |
|---|---|---|---|
| `micro cores --size 1` | 519 (352-603) | 462 (460-797) | 0.9 |
| `cores --size 4` | 496 (336-510) | 1,468 (1,395-1,646) | 3.0 |
| `tenant --size 4` | 502 (303-545) | 1,485 (1,430-1,841) | 3.0 |
| `scale`, one core | 394 (343-484) | 380 (366-427) | 1.0 |
| `scale`, four | 380 (320-427) | 432 (405-450) | **1.1** |
| `call` | 615 (408-679) | 671 (624-997) | **1.1** |
| With 64 in flight | 328 (314-398) | 230 (180-241) | **0.7** |
| With one, from tokio | 12.3 (12.1-12.6) | 11.3 (4.3-13.6) | 0.9 |
| `oneway` | 778 (647-786) | 1,289 (1,105-1,297) | 1.66 |
| `share` | 105 (95-137) | 143 (118-169) | 1.36 |
| With 64 in flight | 68 (57-69) | 101 (72-113) | 1.5 |
| `create` | 192 (149-204) | 268 (145-271) | 1.4 |
| `local` | 623 (574-681) | 1,016 (801-1,155) | 1.6 |
| `save` | 34 (18-34) | 60 (57-61) | 1.8 |
| `mint` | 11.6 (11.2-13.1) | 23 (19-29) | 2.0 |
| `open` | 24 (22-28) | 35 (34-48) | 1.4 |

| Workload | Figure | `d110e4e` | `178b2566` |
|---|---|---|---|
| `brindlewood`, 16 cores | Share p99, ms | 3.7 (2.9-1,008) | 3.7 (3.3-7.6) |
| | Call p99, ms | 5.6 (5.2-1,024) | 3.9 (3.6-6.5) |
| | Cores; MiB | 7.6 (7.1-7.8); 2,855 | 7.3 (7.2-7.7); 2,786 |
| `federation`, 16 cores | Share p99 excess, ms | 4.4 (4.2-754) | **8.8** (7.5-14) |
| | Cores | 9.4 (8.0-9.6) | 9.1 (9.0-9.8) |
| The same on three nodes | Share p99 excess, ms | 2,949 (1,704-7,995) | 9.6 (4.6-22) |
| `rush-hour`, two runs | Bystander errors | 1,759,577; 1,543,204 | 27,160; 4,405 |
| | Violations | 404; 87 | None |
| | Share p99 excess, s | Over 1% failed | **12; 15** |

The first `rush-hour` of each build had not ended after 240 s, and was cut off. None of the others was valid, or broke a bystander's reference.

Only the newer build ran these two:

- `micro overload --percent 500`: a share p99 of 33 ms (31-42), with none refused. It answered 67% (60-67) of what fits within 1 s, had a call p99 of 4.5 s (4.4-5.5), and was normal again after 0.6 s.
- `first-meetings` with 1% loss had a p99 excess of **236 ms** (231-274). All its nodes shared four cores, which is probably too few. It needs a run with more, beside a control.

## What it shows

- One node now carries over twice as much on four cores, but still less than four nodes do.
- **The ordinary load lost.** After the port, both workloads took 0.87 of the release's cores, and now they take 0.96. `federation`'s p99 was 1.2 times the release's, and is twice it.
  Its busiest nodes may spread when they need not. No experiment has tried that.
- `call` was 1.9 times the release's. Its instructions have risen by only 2%, so the rest is noise, or the cost of more locks and shared counts.
- `scale` uses over two cores and gains little.

# The stride, following and smaller tables, beside 0.5.0

## The question

What has become better since 0.5.0, and what worse? [The last such entry](credit-and-owners-beside-0.5.0.md) had the same cases.

0.5.0 (`49412323`) and `aff586ba` ran in turn, three times, 0.5.0 first, on a 32-core virtual machine that ran nothing else. Both had fat LTO. The workloads' seeds were 54401 to 54403. `bad-minute` was left out, so that the rest would fit the time.

**The machine's host was noisy.** Its cores waited for the host for 68, 6 and 751 s in the runs of 0.5.0, and for 164, 600 and 4 s in those of `aff586ba`. So the second run of 0.5.0 and the third of `aff586ba` are the quiet ones.

## Workloads

All were valid, and none broke a promise. `brindlewood` and `federation` ran for 25 s, with certificates of 5 s.

| Workload | Build | Bystander errors | Share p99 excess, ms | Worst second, ms | Cores | MiB |
|---|---|---|---|---|---|---|
| `brindlewood` | 0.5.0 | 0; 0; 0 | 3.7; 2.8; 20.0 | 9.9; 3.2; 34 | 7.66; 6.93; 9.51 | 2,952; 2,959; 2,922 |
| `brindlewood` | `aff586ba` | 0; 0; 0 | 2.9; 48.6; 3.4 | 3.3; 115; 6.7 | 7.37; 7.69; 7.37 | 2,982; 2,989; 3,009 |
| `federation` | 0.5.0 | 0; 0; 0 | 6.5; 3.6; 17.2 | 10.0; 4.2; 24 | 9.15; 9.07; 11.37 | 3,119; 3,120; 3,121 |
| `federation` | `aff586ba` | 0; 0; 0 | 15.4; 40.4; 3.4 | 21.5; 58; 3.9 | 8.87; 9.13; 7.86 | 3,199; 3,202; 3,204 |
| `rush-hour` | 0.5.0 | 2,798; 0; 940,793 | 504; 115; 5,767 | 1,278; 463; over 1% failed | 10.98; 10.05; 12.57 | 3,328; 3,020; 3,348 |
| `rush-hour` | `aff586ba` | 0; 885,236; 0 | 65; 7,274; 30 | 137; over 1% failed; 102 | 7.92; 10.27; 6.97 | 3,421; 3,263; 3,145 |

## Small cases

These are of `grano bench micro`, in thousands a second.

| Case | 0.5.0 | `aff586ba` | Ratio of the medians | Of the quiet runs |
|---|---|---|---|---|
| `call` | 624; 1,068; 702 | 593; 1,091; 984 | 1.40 | 0.92 |
| `call --in-flight 64` | 192; 518; 472 | 429; 738; 594 | 1.26 | 1.15 |
| `call --in-flight 1 --caller tokio` | 13.2; 14.6; 14.0 | 8.3; 14.0; 13.6 | 0.97 | 0.93 |
| `oneway` | 1,395; 1,405; 1,413 | 1,274; 1,480; 1,551 | 1.05 | 1.10 |
| `share` | 152; 173; 163 | 85; 145; 165 | 0.89 | 0.95 |
| `share --in-flight 64` | 86; 100; 57 | 66; 75; 83 | 0.87 | 0.83 |
| `create` | 293; 285; 109 | 132; 91; 179 | 0.46 | 0.63 |
| `local` | 1,224; 1,201; 701 | 920; 510; 899 | 0.75 | 0.75 |
| `cores --size 1` | 613; 718; 412 | 301; 284; 296 | 0.48 | 0.41 |
| `cores --size 4` | 1,486; 1,616; 1,057 | 1,093; 888; 1,309 | 0.74 | 0.81 |
| `tenant --size 4` | 1,425; 1,537; 1,028 | 1,337; 1,057; 1,202 | 0.84 | 0.78 |
| `save` | 64; 63; 34 | 55; 40; 53 | 0.84 | 0.84 |
| `mint` | 24; 25; 15 | 19; 20; 27 | 0.85 | 1.08 |
| `open` | 42; 45; 26 | 36; 30; 39 | 0.87 | 0.87 |

## What we take from it

- **`rush-hour` takes 30% fewer cores, at a quarter of the p99,** between the quiet runs. Each build still collapsed in its noisiest run.
- **Memory is back within 3% of 0.5.0,** from 14 to 17% above it. Between the quiet runs, `federation` takes 0.87 of the cores and `brindlewood` 1.06.
- **A host with one core answers under half as many calls,** in all three runs. That is [10.301](bugs/10.301-small-cases-are-slower.md), with `create`, `local` and the cases on four cores.

# Credit, owners and quicker takeovers, beside 0.5.0

## The question

What has become better since 0.5.0, and what worse? [An earlier entry](cost-of-right-answers.md) asked that of `88b9bc28`, with the same cases.

0.5.0 (`49412323`) and `0f9bab51` ran in turn, 0.5.0 first, on one 32-core virtual machine that ran nothing else. Both had fat LTO: 0.5.0 from its `release` profile, and `0f9bab51` from `dist`. The workloads' seeds were 52401 to 52403, in that order.
Each build ran its own `grano bench`. The changes were not timed apart.

**The measurement is incomplete.** Three runs of each build were planned. A dash marks each missing figure.

- `0f9bab51` has only two runs. The whole measurement had a limit of an hour, builds included, which ended the third and left no figures of it.
- `0f9bab51` has no figures for `bad-minute`, which comes last. A run had a limit of 475 s, and both of its runs reached that during this workload. The runs of 0.5.0 took 434 to 443 s. We don't know where the extra time went, or whether `bad-minute` would have ended.

The machine's host was shared. Its cores waited for the host for 178, 281 and 174 s in the runs of 0.5.0, and for 2,294 and 75 s in those of `0f9bab51`. So the first run of `0f9bab51` says little, and its second was the quietest of all.

## Workloads

No workload that ended had a violation. `brindlewood` and `federation` ran for 25 s, with certificates of 5 s. A p99 of "none" means that over 1% failed. The worst second is the highest share p99 excess of any second, leaving out the first ten.

| Workload | Build | Valid | Bystander errors | Broken references | Share p99 excess, ms | Worst second, ms | Call p99, ms | Cores | MiB |
|---|---|---|---|---|---|---|---|---|---|
| `brindlewood` | 0.5.0 | yes; yes; yes | 0; 0; 0 | 0; 0; 0 | 2.8; 2.9; 2.9 | 3.0; 8.1; 3.5 | 3.4; 3.4; 3.4 | 7.71; 6.97; 8.07 | 2,909; 2,945; 2,960 |
| `brindlewood` | `0f9bab51` | yes; yes; – | 0; 0; – | 0; 0; – | 466.9; 3.4; – | 606.2; 5.2; – | 655.4; 3.5; – | 11.59; 8.90; – | 3,376; 3,353; – |
| `federation` | 0.5.0 | yes; yes; yes | 0; 0; 0 | 0; 0; 0 | 3.8; 5.8; 4.4 | 4.2; 10.9; 5.6 | 59.4; 59.4; 59.4 | 8.96; 8.74; 10.38 | 3,116; 3,119; 3,129 |
| `federation` | `0f9bab51` | no; yes; – | 771,560; 0; – | 0; 0; – | none; 6.8; – | none; 11.3; – | none; 59.9; – | 11.42; 10.15; – | 4,037; 3,651; – |
| `rush-hour` | 0.5.0 | yes; yes; yes | 817; 574; 15 | 4; 3; 0 | 458.8; 696.3; 581.6 | none; none; 671.7 | 475.1; 704.5; 598.0 | 10.77; 10.70; 11.24 | 3,268; 3,053; 3,017 |
| `rush-hour` | `0f9bab51` | yes; yes; – | 56,131; 0; – | 0; 0; – | 101.4; 12.9; – | 1,671.2; 368.6; – | 97.3; 55.8; – | 10.69; 10.93; – | 3,609; 3,327; – |
| `bad-minute` | 0.5.0 | no; no; yes | 908,285; 203,091; 1,134,687 | 0; 0; 0 | none; 22,544.4; none | none; none; none | none; 14,680.1; none | 19.06; 18.04; 19.44 | 6,421; 6,276; 6,802 |
| `bad-minute` | `0f9bab51` | –; –; – | –; –; – | –; –; – | –; –; – | –; –; – | –; –; – | –; –; – | –; –; – |

## Small cases

These are of `grano bench micro`, in thousands a second. The ratio is of the medians, and the median of two runs is their mean. The range is that of 0.5.0. The last column is the earlier entry's ratio of `88b9bc28` to 0.5.0.

| Case | 0.5.0 | `0f9bab51` | Ratio | Earlier ratio |
|---|---|---|---|---|
| `call` | 553; 908; 1,021 | 919; 830; – | 0.96 | 1.17 |
| `call --in-flight 64` | 176; 479; 266 | 665; 701; – | 2.57, above its range | 1.23 |
| `call --in-flight 1 --caller tokio` | 10; 13; 14 | 13; 15; – | 1.08, above its range | 0.80 |
| `oneway` | 1,286; 1,194; 1,088 | 1,137; 1,286; – | 1.01 | 1.20 |
| `share` | 134; 134; 118 | 134; 130; – | 0.99 | 1.05 |
| `share --in-flight 64` | 35; 79; 86 | 88; 74; – | 1.03 | 1.06 |
| `create` | 252; 310; 198 | 172; 220; – | 0.78, below its range | 0.91 |
| `local` | 1,152; 1,255; 1,088 | 1,184; 878; – | 0.89, below its range | 1.31 |
| `cores --size 1` | 480; 685; 473 | 423; 331; – | 0.79, below its range | 0.91 |
| `cores --size 4` | 1,203; 1,299; 1,246 | 1,524; 1,090; – | 1.05, above its range | 1.04 |
| `tenant --size 4` | 814; 1,326; 1,177 | 1,377; 1,272; – | 1.13 | 0.94 |
| `save` | 55; 71; 41 | 61; 61; – | 1.11 | 0.95 |
| `mint` | 12; 27; 25 | 22; 20; – | 0.83 | 0.89 |
| `open` | 24; 35; 40 | 42; 30; – | 1.02 | 1.00 |

## What we take from it

No cause of any of these is traced.

Better:

- **`rush-hour` had a far lower p99 in both runs.** The share p99 excess was 101 and 13 ms, against 459 to 696. In the earlier entry it was 186 to 373 for 0.5.0, and 106 at best for `88b9bc28`. No reference broke, and the quiet run had no error.
- **`call --in-flight 64` was 2.6 times as fast,** at 665 and 701 thousand a second. 0.5.0 varies widely there, but its best in either entry is 491, and that of `88b9bc28` was 508.

Worse:

- **Memory rose in every workload that ended.** In the second pair it rose by 14% in `brindlewood`, 17% in `federation` and 9% in `rush-hour`, and in the first by 16, 30 and 10%. The earlier entry found 7 to 11%. The two calm workloads now take about 140 and 180 MiB more than the medians of `88b9bc28`, even in the quiet run.
- **`cores --size 1` fell by a fifth.** Both runs were below every run of 0.5.0, and the quiet one was the slower. The earlier entry had it below the range too, at 0.91.
- **A calm load took more cores.** The quiet run took 28% more than its pair in `brindlewood`, and 16% more in `federation`. Against the medians of 0.5.0 that is 15 and 13%, where the earlier entry found 2 to 3%. It is one run, and its figure for `federation` is within the range of 0.5.0. Its share p99 excess was also 0.5 and 1.0 ms above the highest of 0.5.0.
- **The noisy run went badly.** `federation` was invalid, with 771,560 errors. `rush-hour` had 56,131 errors, and `brindlewood` a p99 excess of 467 ms. The noisy run of `88b9bc28`, which waited 1,645 s, had no error in `federation`, 719,282 in `rush-hour`, and 2,949 ms in `brindlewood`. 0.5.0 never met such noise, so these runs cannot tell the build's part from the host's.
- `create` fell to 0.78, just below the range, after 0.91 earlier. Its quiet run was within the range, as were both runs of `mint`, at 0.83.

Not known:

- **Whether `bad-minute` got better or worse.** The earlier entry found more errors there in all three pairs, and 0.5.0 still collapses in it. It needs a run of its own, with a longer limit.
- The other small cases vary too much to show a change. `local`, at 1.31 earlier, is now below the range at 0.89, but one of its two runs is within it. The two small rises above the range also rest on one run each.

## `bad-minute` by itself

17d12099 and fe68bda9 then ran it in turn, as `--release` builds on 32 cores, with seeds 52501 to 52503 and a limit of 170 s. **It has become worse.**

| | 17d12099 | fe68bda9 |
|---|---|---|
| Bystander errors | 1,110,305; 590,300; 1,621,245 | 2,463,293; no report; no report |
| The run took, s | 129; 126; 133 | 121; over 170; over 170 |
| The cores waited for their host, s | 4; 4; 10 | 17; 44; 29 |

No run that ended broke a promise or a bystander's reference. In each, the first listed error was a refused call to tenant 0, before the kill. With the two above, the new code has been cut off in four runs of five. Whether it hangs is not traced.

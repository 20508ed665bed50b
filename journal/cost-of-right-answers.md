# What the fixes of lost data cost

## The question

Counting one-way messages, forwarding to one target at a time and a default witness all add work. None was meant to gain speed. Did they lose any?

0.5.0 (`49412323`) and `88b9bc28` ran in turn, three times each, on one 32-core virtual machine. Both had fat LTO. The workloads' seeds were 31401 to 31403, in that order.
`88b9bc28` has those changes, but not [the sidings](sidings.md) or the later small fixes. The changes were not timed apart, except in [instructions](senders-count-starts.md#costs).

The machine was noisy. Its cores waited for their host for 498, 351 and 50 s in the runs of 0.5.0, and for 1,645, 70 and 141 s in the others, of about 440 s each. So the first run of `88b9bc28` says little.

## Workloads

No run had a violation. Every run of `bad-minute` was invalid. `brindlewood` and `federation` ran for 25 s, with certificates of 5 s. A p99 of "none" means that over 1% of shares failed.

| Workload | Build | Bystander errors | Broken references | Share p99 excess, ms | Cores | MiB |
|---|---|---|---|---|---|---|
| `brindlewood` | 0.5.0 | 0; 0; 0 | 0; 0; 0 | 2.9; 6.5; 3.2 | 7.67; 8.78; 7.61 | 2,955; 2,933; 2,959 |
| `brindlewood` | `88b9bc28` | 0; 0; 0 | 0; 0; 0 | 2,949.1; 3.0; 3.2 | 10.80; 7.67; 7.90 | 3,300; 3,196; 3,212 |
| `federation` | 0.5.0 | 0; 0; 0 | 0; 0; 0 | 9.3; 6.9; 3.6 | 10.16; 9.58; 8.79 | 3,137; 3,135; 3,121 |
| `federation` | `88b9bc28` | 0; 0; 0 | 0; 0; 0 | 184.3; 3.7; 3.9 | 10.90; 9.72; 9.45 | 3,474; 3,472; 3,450 |
| `rush-hour` | 0.5.0 | 1; 3; 1,168 | 0; 0; 7 | 372.7; 307.2; 186.4 | 11.70; 10.71; 10.98 | 3,208; 3,117; 3,295 |
| `rush-hour` | `88b9bc28` | 719,282; 819; 197 | 0; 11; 0 | none; 105.5; 270.3 | 13.04; 11.28; 10.93 | 3,610; 3,328; 3,513 |
| `bad-minute` | 0.5.0 | 797,239; 419,899; 245,830 | 0; 0; 0 | none; 21,758.0; 23,330.8 | 18.90; 18.45; 19.12 | 6,864; 6,465; 6,360 |
| `bad-minute` | `88b9bc28` | 1,379,675; 860,322; 983,768 | 0; 0; 0 | none; none; none | 17.87; 19.96; 19.49 | 7,556; 6,929; 6,922 |

## Small cases

These are of `grano bench micro`, in thousands a second. The ratio is of the medians.

| Case | 0.5.0 | `88b9bc28` | Ratio |
|---|---|---|---|
| `call` | 1,078; 858; 798 | 783; 1,002; 1,019 | 1.17 |
| `call --in-flight 64` | 491; 345; 207 | 284; 424; 508 | 1.23 |
| `call --in-flight 1 --caller tokio` | 17; 11; 14 | 10; 11; 15 | 0.80, below its range |
| `oneway` | 1,333; 1,081; 1,094 | 1,313; 1,324; 1,266 | 1.20 |
| `share` | 167; 134; 102 | 144; 141; 110 | 1.05 |
| `share --in-flight 64` | 88; 74; 80 | 74; 93; 85 | 1.06 |
| `create` | 185; 301; 267 | 244; 287; 179 | 0.91 |
| `local` | 856; 1,007; 829 | 1,119; 1,173; 1,024 | 1.31, above its range |
| `cores --size 1` | 653; 636; 636 | 599; 582; 497 | 0.91, below its range |
| `cores --size 4` | 1,326; 1,431; 1,170 | 1,378; 1,581; 1,306 | 1.04 |
| `tenant --size 4` | 1,698; 1,418; 1,485 | 1,076; 1,560; 1,396 | 0.94, below its range |
| `save` | 56; 32; 66 | 50; 58; 53 | 0.95 |
| `mint` | 23; 13; 25 | 19; 22; 20 | 0.89 |
| `open` | 38; 35; 44 | 34; 44; 38 | 1.00 |

## What we take from it

- **Memory rose by 7 to 11% in every workload.** That is about 45 bytes for each of six million references, where 8 were expected for one that is merely held. The counts that a watched reference gets are the likely cause, but it is not traced.
- **`bad-minute` had more errors in all three pairs,** and so had `rush-hour` in two. Both builds collapse there, and a collapse varies widely. But each waiting one-way message now keeps a row at its sender, so a backlog may have become dearer. That is not traced either.
- A calm load takes 2 to 3% more cores at the median, which is within the noise and agrees with the instructions.
- The small cases vary too much to show a change of under a fifth. Three medians fell below the old range, and one rose above it, with no change that would explain that gain.

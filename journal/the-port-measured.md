# The port and the rations, measured together

The pieces of `832e36d` and the new mailbox were each judged by counts, on a loaded machine. This is their first timing against the last release.

## Method

`d110e4e` and `91a35569` took turns, three runs each, on a 32-core AMD EPYC virtual machine. The workloads had seeds 8201 to 8203, and their checker on.
To save time, up to five cases ran at once on separate sets of cores. So rates are lower than for a case alone, and vary more. The machine's host stole time in the first pair of runs.
Workloads ran for 25 s, but `rush-hour` for its 60. Each cell is the median and the range.

| Thousands a second | `d110e4e` | `91a35569` | Ratio | Goal |
|---|---|---|---|---|
| `micro call` | 500 (374-557) | 959 (879-1,026) | 1.9 | 2 |
| With 64 in flight | 362 (322-367) | 284 (191-371) | **0.8** | |
| With one, from tokio | 12.1 (10.9-12.5) | 11.4 (8.0-12.6) | 0.9 | |
| `oneway` | 764 (702-823) | 1,261 (1,247-1,380) | 1.65 | 1.7 |
| `share` | 102 (89-122) | 139 (114-144) | 1.36 | 1.4 |
| `create` | 182 (119-197) | 292 (144-309) | 1.6 | |
| `local` | 672 (607-711) | 1,192 (1,157-1,288) | 1.8 | |
| `tenant --size 4` | 413 (390-455) | 351 (350-554) | 0.85 | |
| `save` | 23 (21-27) | 57 (47-58) | 2.5 | 3 |
| `mint` | 10.3 (9.5-14.3) | 24 (18-26) | 2.4 | 3 |
| `open` | 26 (19-31) | 38 (34-43) | 1.4 | 2 |

| Workload | Figure | `d110e4e` | `91a35569` |
|---|---|---|---|
| `quiet-links` | Packets a second | 8,985 (8,975-9,045) | 4,446 (4,424-4,454) |
| | Share p99 excess, ms | 53 (52-53) | 3.0 (2.4-3.0) |
| `first-meetings`, 1% loss | The same on a new link | 54 (53-61) | 7.1 (4.9-7.4) |
| | Call p99, ms | 48 (46-50) | **92** in each |
| `federation` | Share p99 excess, ms | 3.5 (3.0-36) | **4.3** (3.8-8.3) |
| | Cores | 9.5 (9.5-9.6) | 8.2 (8.1-8.3) |
| `brindlewood` | Share p99, ms | 1.7 (1.5-15) | **2.6** (2.5-3.3) |
| | Cores | 7.1 (6.9-7.7) | 6.2 (6.2-6.5) |
| `rush-hour` | Bystander errors, millions | 1.5 (1.5-1.9) | 1.3 (1.3-1.7) |
| | Their broken references | None | **4 (3-539,430)** |

No run of `rush-hour` was valid on either build, and one of `d110e4e`'s had a violation. The other runs were valid, with no violation, bystander error or broken reference.

| A one-core host with 20 tenants | `d110e4e` | `91a35569` |
|---|---|---|
| Share p99 at 1.2, 2 and 5 times what fits | 4.6 to 14 s | 1.3 to 4.3 ms |
| Answered within 1 s at 5 times, of what fits | 5% (5-7) | 66% (64-70) |
| After 45 s of that: accepted shares' p99 | 46 s (46-48) | 1.8 ms (1.6-3.2) |
| Accepted calls' p99, s | 47 (46-48) | 13 (11-14) |
| Memory, MiB | 1,849 (1,836-1,897) | 79 (77-80) |
| Normal again after 8 s at 5 times, s | 7.8 (7.7-8.3) | 1.6 (1.6-1.7) |
| The same at 1.2 times | 0.4 (0.3-0.6) | **2.6** (2.4-3.4) |
| Bystanders refused beside one greedy peer | 51% (50-53) | None |

## What it shows

- **`rush-hour` breaks references again,** as it did at `832e36d`. There the hold of a node that is behind was suspected. No experiment has yet traced it here.
- A greedy sender's accepted calls still wait for seconds, and a mild overload clears more slowly than it did.
- The main job takes a seventh fewer cores, but its p99 is nearly 1 ms longer. The busy tick is the likely cause, and has not been timed alone.

## Kept in the history, and not in the product

| Commit | What | Why |
|---|---|---|
| `3235bd3e` | A window of the ledger's writes, and half its heartbeats. Keepers 40 ms away took 11 to 29 MB/s, up from 2.2, on a loaded machine. | Only its author has tested it. The packet counts above lack it. |
| `899e32e6` | On top of that, mints with no task of tokio's, and smaller rows for instances | Not measured |
| `c79975b0` | An audit of first meetings and of nodes that are behind | It has not run with the test profile, and failed when short of cores. |
| `2396903d` | Tasks that await `ready()` take turns (9.24) | It ends the starvation, but the shares are uneven and its test fails. |
| `a441fee6` | Refusing as soon as a sender has a ration | The losing end of that trade-off |
| `9b6d3fc4`, `8bdfcb62` | Lazier acknowledgements and a longer tick; a shorter hold of replies | They lost. |
| `f42c74ae` | Fewer copies in the JavaScript codec | It lost. |

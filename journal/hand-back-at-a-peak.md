# What a hand-back costs at a peak

## The problem

With [the stride](stride.md), `bad-minute` carried its surge and its kill. But the dead node's return cost seconds of 680 to 770 ms, and its victims took 14 to 16 s to recover. The aims are 100 ms and 5 s. **Both are still missed.**

All builds are `--release`. With `GRANO_LOG=debug` a run now logs one in 64 of the operations that count against a recovery, each with its error. That, the drain's own log and `--trace` gave the table below.

## Where the time goes

02e171db, seed 55100, one run under a profiler on 24 cores that other work also used. Node 2 has 1,667 tenants and restarts at 32 s, and node 4 keeps them. Three runs on an idle machine had the same steps.

| From, s | Step | Victims' success | Bystanders' share p99, ms | The keeper stands still, ms a second |
|---|---|---|---|---|
| 32.0 | The home asks whether it is already running, and then listens at 32.5. | 61% | 85 | 0 |
| 32.8 | The old links end. A million references break, and 18,000 desks are opened at the keeper. | 100% | 287 | 46 |
| 33.8 | The home is in step, and the drain begins. It waits for hand-offs that nobody has redeemed, and refuses nobody. | 100% | 95 to 154 | 70 to 101 |
| 36.0 | The senders are shut, and **it waits 4 s for such hand-offs again.** | 73 to 83% | 70 to 154 | 152 to 170 |
| 40.2 | The hold. Calls pile up at the keeper, and its links run short of credit. | 15 to 28% | 565; 3,703 | 342; 508 |
| 41.6 | The cut. The guests are removed from 41.9, and the home serves at 42.3. | 44% | 2,949 | 328 |
| 42.3 | The *wave*: all desks are opened again, and the home's tenants open theirs. | 85 to 97% | 1,130 to 2,048 | 0 |
| 46 | Recovered. | 99.9% | 377 | 0 |

**The limit** is a few round trips of 50 ms for each of six steps, and about 2 core-seconds of signatures for the wave: under 2 s, where it takes 14. Catching the home up takes about a second, and is not the trouble.

So the victims wait 2 s for the restart, **6 s for hand-offs,** 1.4 to 4 s for the hold, 0.7 s for the change of hands and 3 to 4 s for the wave. In those 6 s, at most ten senders were awaited of tens of thousands. That fits the workload's probes, which make certificates that are never redeemed. A dead recipient would do the same.

**The 18,000 broken bystander references** of earlier runs are the desks that other nodes hold on node 2. A copy of the workload's graph has 18,270. They are opened at the keeper after the fault's end, and break at the cut. The checker excuses that for 20 s, so they count whenever overload puts the cut after 52 s. Runs that lost them had errors from that second, and one whose home served at 51.7 s lost none.

## What was kept

| Step that held every worker | Now |
|---|---|
| Each tick of any drain. In a hold it asked 512 tenants' senders. | It has one worker's lock, and asks 128. |
| Removing 32 guests broke up to 8,192 sessions. | They share one slice of 256, and chores do the rest. |
| Their held calls were refused a slice at a time, in steps that followed each other at once. | Each worker's are refused under its own lock. |
| Freeing each guest's number. | 32 share a step. |

Tests count the rows and the steps. **These were timed only together with the next two,** so their own gain is not known.

## What was tried and left out

- **Slower polls while a drain catches up** (630fc046): a fiftieth of the time, and not a tenth.
- **A crowded hold** (d7338398): once 1,024 calls are held, further ones that the cut would fail are refused, and so are the neighbours' after 200 ms.

02e171db and d7338398 ran in turn on an idle machine of 32 cores. All six runs were valid, with no violation and no broken bystander reference.

| Before; after | Seed 55111 | Seed 55112 | Seed 55113 |
|---|---|---|---|
| The cores waited for their host, s | 1.7; 7.7 | 1.5; 1.4 | 7.6; **151** |
| Bystander errors | 0; 1 | 0; 0 | 0; 164,346 |
| The hold, s | Over 1; 0.26 | 4.0; 0.25 | 3.7; not logged |
| Most messages at the keeper, thousands | Not logged; 10 | 185; 1 | 144; not logged |
| Its standstills from 32 to 47 s, ms | Not logged; 359 | 1,853; 383 | 1,967; not logged |
| The home serves at, s | 45.7; 42.4 | 45.5; 41.7 | 46.7; 51.7 |
| Victims recover after, s | 16; 15 | 15; 13 | 16; 22 |
| Worst second's p99, ms | 483; 1,622 | 803; 696 | 696; 2,195 |
| The whole run's p99, ms | 77; 324 | 97; 137 | 125; 1,196 |
| Workers' cores in the surge | 15.3; 15.4 | 15.1; 15.7 | 16.1; 17.8 |
| p99 in the surge's first second, ms | 121; 58 | 63; 73 | 42; 97 |

The hold became short, and the keeper had none of the slowest shares any more. **But the bystanders' p99 got worse.** The long hold had happened to put the wave at the surge's end. Now it met the surge: the workers took 22 to 23 cores for two seconds, and the slowest shares passed nodes 0 and 1, which are the busiest anyway.

The one error was a one-way message to a tenant of the keeper's own, while the drain caught up. It is not traced. Victims were refused in those seconds too, as they are when tenants count as behind, and slower polls may bring that about. So both changes stay out. The crowded hold is worth taking once the wave is paced.

## Wrong guesses

- **Held calls were thought to keep their link's credit.** They give it back as they are set aside.
- **Refusing the neighbours after 200 ms was expected to end the hold** (630fc046, seed 55100, on shared cores). It took all 4 s with nothing owed, and 146,000 calls piled up. Which work kept it busy is not known. One later sample showed a neighbour's open, set aside at a guest's root.
- **A third of the load on ten cores, under a profiler,** took no stride and collapsed. It says nothing of the whole load.

## What stands in the way

- **Recovery within 5 s cannot be had while a move waits 4 s for a hand-off,** twice. The second wait refuses a quarter of the victims' operations. Givers could be told first to make only shut certificates, which would leave one wait that refuses almost nobody. That changes the protocol.
  Putting the hand-back off for 5 s would meet the figure as it is judged, and help nobody, so it was not done.
- **The wave is not paced.** [The turnstile](failure-at-a-peak.md) holds opens *for* a ledger that has moved, but not the 18,000 that its tenants make. It cost 7 cores more for two seconds. The restart costs 4 more for one, and a p99 of 60 to 350 ms.
- **A neighbour's message to an object with held calls scans all that its tenant has set aside** (`follow_stopped`). That is by reading.

## `many-tenants` cannot be valid

[The earlier sum](cost-of-tickets.md#many-tenants-cannot-be-valid-as-it-is-judged) is right. Over each tenant's own weight and slots, 0.63 to 0.72% of the arrivals find nothing to pick, for any return from 12 to 25 s, and the rule allows 0.5%.
The generator is not at fault: the workload's definition asks for that wait, and for such arrivals to be skipped. A run of about 40 s would leave a perfect runtime just enough. Nothing was changed.

# A cheaper return

## The problem

[A hand-back at a peak](hand-back-at-a-peak.md) took 14 s where 2 would do, and cost bystanders seconds of 300 to 500 ms. A move's rules have changed since, so its steps were timed again.

Unless a table says otherwise, a figure is from **one** `--release` run of `many-tenants` on 12 cores, beside other work. Node 2 has 12,500 tenants, is killed at 4 s and restarts at 12 s, and node 0 keeps them. The drain's log, `--trace`, a profiler and a temporary log of each worker's lines gave the causes. A p99 is that of bystanders' share excess in the worst second.

## Where the time went

0954f76a, seed 72202, under a profiler. With seed 72200 no recipient was lost at the second wait, and the home served at 17.0 s.

| From, s | Step | Victims' success | p99, ms | Why |
|---|---|---|---|---|
| 13.0 | The wait for earlier messages | 48 to 100% | 88 | Calls on hand-offs of the dead node's objects, and promises that had been sent to it. The last went after 10 s. |
| 18.4 | The senders are shut, and recipients awaited again | 81 to 93% | 303 | The pass held a worker's lock nearly throughout. |
| 22.6 | The hold and the cut | 62% | 150 | One standstill of 73 ms, and then 32 threads at the workers' locks. |
| 23.1 | The guests leave | 31 to 80% | 614 | 15,000 watchers of gates stood ahead of every reply, and removals held all workers for 40% of the time. |
| 25 | The home's tenants open 87,500 tickets | 41 to 90% | 266 | All at once. It took 7 s with seed 72200. |
| 25, in every run that had time | The dead node's exports expire | | 188 to 215 | 8,000 tenants of each node joined its line, to drop a dozen objects each. |

**The limit** is 4 s for a lost recipient, a few round trips, and about 10 core-seconds at the home for 150,000 opens and 50,000 vouches.

## The changes

They were timed in groups, so most have no gain of their own to show.

| Change | What was seen |
|---|---|
| [Gifts are shut first](gifts-are-shut-first.md) | Victims' success was 100% throughout the wait for recipients. |
| No wait for a call on another node's hand-off, or for a promise in a broken session | That wait ended at 14.7 and 15.0 s, with the dead link's fence, and not at 18.4 or 18.6. |
| A slice asks 512 senders at most, and rests as long as it took | The second of the shutting went from 303 ms to between 67 and 103. |
| The node's own tasks join its replies one at a time, once 64 wait. Removals rest for four fifths of the time. Threads that drop instances take turns at the locks. | With the last two alone the hand-back's worst second was 901 ms. With all three it was 483 in one run and 76 in the next. |
| A new term's tenants open through the turnstiles, for 10 s | The home's ready tasks were gone after about 2.5 s, and not 7. Its refills were late until 28 s all the same. |
| Remains are freed in their own line when the main one is long | Not timed alone. A test counts the steps. |
| A hold looks only at tenants with work, and the cut wakes watchers afterwards | Not timed alone. |
| [The remainder of the wait for old gates](bugs/4.905-hand-over-restarts-the-wait-for-old-gates.md), and [holds that waited for themselves](bugs/4.1110-own-sends-spoil-holds.md) | Tests only. |

**Costs.** A keeper takes about 4 s to remove 12,500 guests, where it took 2. Until then, a reference to one that is behind no ticket refuses sends and has not broken. For 10 s after it begins to serve over 128 tenants, a node has at most 128 opens under way for each other ledger that has keepers.

## Beside 0.6.0

b49e504c and a0e566dc, which has this release's other changes too, took turns on an idle machine of 32 cores. Each cell has seeds 72211, 72212 and 72213. No run had a violation or a broken bystander reference.

| | b49e504c | a0e566dc |
|---|---|---|
| `many-tenants`, 45 s: bystander errors | 0; 0; 0 | 0; 0; 0 |
| The worst second's p99, ms | 197; 418; 274 | 92; 78; 92 |
| Most standstill in a second, ms | 235; 316; 202 | 97; 117; 133 |
| The longest standstill, ms | 50; 37; 21 | 12; 13; 16 |
| The home serves at, s | 15.6; 18.4; 21.7 | 15.9; 15.9; 17.1 |
| Victims recover after, s | 14; 15; 18 | 14; 14; 16 |
| Arrivals with nothing to pick, %. **All are invalid.** | 1.3; 1.2; 1.2 | 1.6; 1.3; 1.7 |
| Cores | 6.2; 6.3; 6.3 | 6.4; 6.6; 6.9 |
| `no-udp`: bystander errors | 636,127; 435,416; 499,578, all invalid | 0; 0; 0, all valid |
| The worst second's p99, ms | 16,777; 15,204; 17,039 | 31; 38; 32 |
| Cores | 12.6; 12.4; 12.2 | 12.8; 12.8; 12.2 |

So bystanders gained, and victims hardly did. Counted from the home's return they take 10 to 11 s, where they took 8 to 10, and more arrivals are skipped. The pacing may be why. `no-udp` has no fault, and owes nothing to this entry.

## Wrong guesses

- **The wave of opens was taken for the main cost.** In `bad-minute` on 24 cores the workers went from 14.1 to 16.3 cores at the restart, and the profile was flat. The keeper's part went from 1.2 to 2.2, as it served two nodes' objects and the refills of a million references. That is load, and no pacing removes it.
- **Sparing calls on hand-offs was expected to end the first wait.** It went from 800 tenants to 133, and lasted as long. Pending arguments were the rest.
- **`follow_stopped`'s scan** had no sample in any of three profiles, with holds of 0.1 to 0.6 s. It is unchanged. The tick already visits only the tenants that have work.
- **A first run** used an old binary on cores that a build was sharing, and collapsed. It says nothing.

## What stands in the way

- **Victims cannot be done with a return in 5 s.** The dead link's fence ends about 11 s after the kill, a lost recipient then takes up to 4 s, and the cut breaks every reference that does not follow. The report's `recovered_s` is the first of five good seconds in a row. Since the wait for recipients refuses nobody, those may now come *before* the hand-back: one run said 5.0 s, and its victims failed again 6 s later. Read the success of each second instead.
- **`many-tenants` is not valid at 45 s either.** A perfect runtime would skip 0.42 to 0.48% of the arrivals, and 0.5% is allowed. By the same sum, each second that the restarted tenants wait for their first desk adds about 0.55%. So their 87,500 opens would have to take a tenth of a second.
- **Some steps still grow with the leaving tenants** while they hold every worker: the listing as a drain begins and as it shuts, and in each poll of a hold the count of methods and saves. The longest took 16 ms with 12,500.
- **A term scans each tenant's records about ten times** as it begins, which was 4.4 core-seconds for 12,500. It holds no worker.
- **A hand-back still waits for the forwards that a takeover holds,** which is 18.4 s in the audit.

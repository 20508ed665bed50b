# Where a move's pause goes

**The problem.** Under load, 99% of the calls and shares that met a move took up to 2.8 s, where the aim is 1.5 s. A few one-way messages were refused too.

The workload is `deploy`, cut down to six nodes, 600 tenants, 25,500 saved objects among 300,000, and 30,000 messages, 3,000 shares and 4 probes a second. One node restarts and one is drained, so a ledger changes hands four times in 34 s.
All are `--release` builds on ten cores, of which they used under four. So the nodes were waiting, and not computing.

## The parts

From the nodes' logs, and timers around each step of a holder's search (d34878ae), for seed 55400.

| Part | Who waits | The least | Before | After |
|---|---|---|---|---|
| Senders are shut | Shares | Two round trips, 0.1 s | 0.1 to 2.2 s | The same |
| The hold | All | One commit, 0.05 s | 1.02 to 1.04 s, and once 0.15 | 0.17 to 0.25 s |
| From the cut until the next node serves | All | Three commits, 0.15 s | 0.35 to 0.55 s | 0.25 to 0.51 s |
| From Moved until she has a binder, the median | All | That, and a round trip | 0.34 to 0.73 s | 0.41 to 0.58 s |
| Her pass, and her message | All | Two round trips, 0.1 s | 0.1 to 0.2 s, and once 0.7 | 0.1 s |

The fourth row overlaps the third.

**The hold.** I had guessed at tenants with backlogs, and at a stop's wait for tasks. It was neither: nothing was running or unsaved after 60 ms. The hold was waiting for 2 to 18 newcomers to answer Shut, and for 1 to 3 calls on promises.
Each is done in a round trip, but under load there is always another, until the hold closes after its first second. So that second saved nothing. If references follow and nothing is running, the hold now closes after 0.2 s. A hold that has work to finish is as patient as before.

**The search.** Each holder's session asked every member, was turned away, and rested 250 ms. Moved now names the node that is leaving, and one task for each node asks the others until one serves. It moves the tail and not the median.

**Refusals.** A tenant that stays behind refused all one-way messages, also while the move was only waiting for something else. Those on references that follow are now spared, unless one has waited 0.5 s or the tenant is still behind after a tenth of the grace.

## Each change's gain

Seed 55400, one run each. "Held up" are the calls and shares that took 200 ms longer than their round trips.

| Build | Calls, p99 and longest | Shares, p99 and longest | Held up: count, p99 | Refused |
|---|---|---|---|---|
| Before, 0645e641 | 1.29, 2.37 s | 2.08, 3.63 s | 2,919, 2.82 s | 12 |
| d34878ae with both switched off | 1.28, 2.22 s | 1.88, 3.61 s | 2,793, 2.59 s | 25 |
| With the shorter hold | 0.57, 1.69 s | 1.18, 2.74 s | 1,639, 2.00 s | 17 |
| With that and the shared search | 0.52, 1.18 s | 1.06, 2.85 s | 1,571, 2.16 s | 20 |
| The same with no probes, which is a lighter workload | 0.60, 1.32 s | 0.93, 1.51 s | 1,688, 1.29 s | 0 |

With the sparing too (e3cd599a), on new seeds. The old build was not run on the second.

| Build, seed | Calls, p99 and longest | Shares, p99 and longest | Held up: count, p99 | Refused |
|---|---|---|---|---|
| Before, 55401 | 1.06, 2.37 s | 2.56, 5.07 s | 2,550, 3.93 s | 0 |
| After, 55401 | 0.57, 1.27 s | 1.54, 3.88 s | 1,652, 3.18 s | 0 |
| After, 55402 | 0.52, 1.16 s | 0.95, 1.61 s | 1,580, 1.31 s | 0 |

The old build refused nothing on that seed either, so only the staged test shows what sparing gains.

**Costs.** In a hurried hold, the node's own tasks and other tenants are refused at the leaving tenants 0.8 s sooner, just before their references break. A newcomer with one-way messages on a promise has 0.2 s to say so, where she had 1 s. A later one is lost and counted, unless its target follows.

## What stands in the way

**Calls meet the aim, and shares do not.** A giver who is shut hands no following reference on until the move is over. The move keeps her shut until each earlier hand-off has been redeemed or is 4 s old, and the benchmark's probes make some that nobody redeems. A dead recipient does the same. The last row above shows that this is all of the miss.

| Option | Why it is not built |
|---|---|
| Wait only 1 s for a recipient | [It was tried](moving-without-a-lull.md), and one in a brief outage lost his first messages. |
| Open the senders again while a hand-off is late | With one probe in each 4 s it never ends. |
| Go on handing following references on during that wait, and count those apart | It needs a second round of Shut, and helps only if the late hand-off is of a reference that does not follow. That would mend the benchmark, and not a dead recipient. |
| Let the next home honour a late certificate | It is the cure: nobody would be shut or awaited for a following reference. But its barrier names the giver's messages by their numbers at the old home. |

At a hand-back, a binder also waits 0.2 to 0.3 s at its node's turnstile, behind the tickets that are being opened again.

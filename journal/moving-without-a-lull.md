# A move waits for no lull

**The problem.** A hand-back follows every fault, and it hurt more than the fault. It [waited for a lull](a-move-waits-for-a-lull.md) in its neighbours' messages on promises and at facets, which under load never came, and refused bystanders to make one.
It waited a lease for each dead holder, with the others shut. And it asked every tenant's senders under every worker's lock, again at each poll: 50 to 160 ms a time with 12,500 tenants.
On 500 machines a restarted home still lacked its tenants after 22 s.

**What changed first.** A sender now learns which of her messages started, so a late message no longer vanishes. No rule loses nothing, ends and refuses nobody, and losing is now the one that can be seen and cured.

## The rules

| A move waits for | For how long | Who is refused meanwhile |
|---|---|---|
| Its tenants' own work, and all that comes through their gates | The grace, as before | Their senders, from 1 s |
| Neighbours' messages on promises and at facets, as they are when it has first caught up | 4 s | Nobody |
| A holder's first answer, and her hand-offs | 4 s | Nobody |
| A shut holder's messages | Until none has come for 4 s | The tenants' senders |
| Her hand-offs, once she is shut | Until the last is 4 s old | The same |
| Those who send through a neighbour's facet to its objects | What is left of those 4 s, or 1 s | The same, and those |
| Newcomers with messages on promises | 1 s of the hold, or 3 s if one says that she has more | The same |

After the last of those the hold starts no more one-way messages from other nodes, so it ends however many come. That replaces the rule which had other nodes refuse all their sends on promises.

**Slices.** Senders are asked, shut, reviewed and opened 128 tenants at a time, under one worker's lock. A tenant is looked at again only while it has had a holder at the last look, since only a holder can hand an open reference on.
With 128 tenants or fewer each pass is one step, as before.

Gone are `lull`, `quiet`, `busy_facets`, the frame Lull, and two counts that were kept all the time: each neighbour's references to each other's objects, and each facet's aimed messages.

## Options and wrong guesses

| Option | Why not |
|---|---|
| Wait up to 4 s for a lull that comes by itself | Under load it always takes the 4 s, and promises nothing. Waiting for the messages that are there now usually takes a round trip, and can be written down. |
| Wait again in the hold | As many are in flight at any later cut, and the tenants' callers pause meanwhile. |
| Ask each neighbour's senders what is on its way to him | On a busy keeper nearly every neighbour holds something that moves, so by count it doubles the asking. It saved a message that was less than one trip from a facet that had never forwarded it there. Now that one is counted. |
| Bound the wait for gates' holders too | A reference through a share does not follow yet, so there would be no cure for its loss. |
| Give hand-offs only 1 s after the shutting | A busy ledger often has a certificate that nobody redeems, which keeps its senders shut for most of 4 s. But with 1 s, a recipient on a long, lossy path or in a brief outage lost his first messages, in two tests. |

## What it gives

`many-tenants`, in which a keeper hands 12,500 tenants back to a home that restarts at 12 s. These are `--release` builds, and **each row is one run**. "Before" is cbb0bd26. The later builds have other work of the same day too.

| Seed, cores | Build | The home serves at | Senders are shut for | Longest standstill | Bystanders' worst second at the hand-back, p99 |
|---|---|---|---|---|---|
| 53420, 24 | Before | 24.9 s | Not logged; the standstills of 19 and 24 s suggest 5 s | 118 ms | 549 ms |
| The same | After | 19.4 s | Under 2.3 s | 44 ms | 614 ms |
| 53400, 10 | Before | 18.7 s | | | 1,128 ms |
| The same | A first form | 19.9 s | | | 2,458 ms |
| 53402, 10, profiled | A first form | 19.0 s | | 89 ms | 1,008 ms, and 2,327 as it began |

On ten cores the keeper's workers waited for a core as long as they ran, so those rows say little. All five runs were invalid, as [before](failure-at-a-peak.md): restarted tenants had nothing to send on.
The first form had one bystander error, a revocation at 32 s that found its peer moved. It is not traced.

**So the hand-back now comes within seconds, but its cost to bystanders has not fallen.**

`deploy`, cut down to six nodes, 51,000 saved objects, 60,000 messages and 4,000 shares a second, one restart and one drain. Seed 53421, on 24 cores:

| On references that follow | Count | Errors | p99 | Longest |
|---|---|---|---|---|
| Calls | 183,573 | 0 | 1.26 s | 2.44 s |
| Shares | 13,284 | 0 | 1.88 s | 3.30 s |
| Those of both that were held up | 5,980 | 0 | 2.36 s | 3.30 s |

None broke, no one-way message was refused, and bystanders' worst second was 83 ms. The aim for those that meet a move was a p99 of 1.5 s, which is missed. The whole workload was not run.

The outside check's `rolling` runs, with a tenant's move every 3 s, found no violation on seeds 53410 and 53411. That was a test build which gave hand-offs 1 s. Of 2,383 messages through facets of plain references, 43 were lost, and counted at their senders.

## What stands in the way

- **Removing the guests.** After the cut the keeper stands still for 394 and 218 ms in two seconds, 11 ms at most at a time, since each 32 removals take every worker's lock. Every holder hears of her break at once, and the keeper then has 23,000 tasks ready.
- **A hold under load takes its whole first second.** In four holds of `deploy`, three had one to three tenants behind until they refused their neighbours and closed. The stop's waited as long for tasks. That is most of a call's pause.
- **The first 4 s** go to hand-offs that nobody redeems, which the benchmark's probes make, and to neighbours' promises. Nobody is refused meanwhile. But one such hand-off just before the shutting keeps senders shut for up to 4 s.
- **A tenant that stays behind refuses one-way messages on references that follow,** even if its backlog is at another object. A small `deploy` with many drills had 6 and 10 such refusals (4.242).
- **Some steps still grow with the ledger.** A link's tick visits each session that is shut. A hold looks at every tenant once nothing is behind. One tenant's senders are asked in one step, however many.
- **Gates have no limit.** A slow holder of a leaving tenant's gate, or a Flush to one, can still put a hand-back off (4.75).

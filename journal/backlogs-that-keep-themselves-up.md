# Backlogs that keep themselves up

## The problem

`big-tenant` and `rush-hour` [collapsed with most cores idle](hot-objects.md). We took the cause to be that a waiting message costs more than one that does not.
**That was the smallest part.** Mostly a backlog took away the credit that could have cleared it, and sent workers to a lock that they had no need of.

Two workloads show the collapses on ten cores: `far-giants` (seed 55201) and `hot-object` (seed 55202). The builds are `--release`, on a virtual machine whose other 22 cores were compiling.
**Each figure is one run,** and one build's pace varied by a third from minute to minute. So only large differences mean anything. The trials' switches, and a line for each link in each tick, are in the commits that are named.

## Where the time went

These are parts of the four cores of the heavy node of `far-giants`, with 100,000 messages waiting there (0645e641).

| | |
|---|---|
| Idle | 25% |
| Spinning for a link's lock | 5% |
| The sorted lanes, and admitting a message to them | About 2% |
| Calls that outlast the ring, which they do on that path with no backlog too | About 3% |

The host's mailboxes were empty meanwhile, and its workers 70 to 80% busy. So the lines for each link told more than the profile.

## What kept a backlog up

| Cause | How it showed | Now |
|---|---|---|
| Windows were sized by the *quickest* echo. Two nodes at a [stride](stride.md) add 15 to 25 ms to that. | A session sat at 1 MiB while its link had credit to spare. In a model, a link of 2 ms whose credit takes 17 kept its host 13% busy. | A link's window covers the usual echo, and a session's 25 ms more than the path. |
| A window followed the last ticks' pace, and halved at any standing queue. | A stall of 0.3 s took one from 9,800 to 1,200. It then grew by a third in a tick, with 70,000 waiting and the host idle. | It remembers its best pace, and loses only the queue that stood. Credit comes in lumps of 2.5 ms while it is short. |
| An object that had been busy once counted as busy until its backlog ended. | Probably a helper thread met a method of 3 µs. From then on each message took its link's lock to give its credit back, so 20,000 to 58,000 gathered, and the messages that still counted stalled behind them. | Messages move there only while it is found busy. |
| A hot object's worker took each message's link twice, and did all that was in its tray. | It waited for 10 to 19% of its time. | [Clearances](#clearances). |
| One revoked import made every one-way message of its session take the link's lock, for good. | With call stacks, over half of the waits for links were one-way messages'. That run also had refusals, which do the same, so this cause is from reading. | Only an import that a table of 16,384 counts may have broken. |
| Waits for locks are not load, so a worker that waited was never full. | In `rush-hour` the worker with the generator's tasks had no idle time, 20% of waits, and no help. | They count when tasks move among the workers that are at work. They still bring in none. |
| Every queue was sorted after 5 ms, which on a full node is always. | About 13% of the hot core of `hot-server`. | Only a queue that is itself 2.5 ms of work, or any after 40 ms. |
| Each waiting lane was a row in a sorted map. | See above. | It is in a hash table. |

## Clearances

| Option | Verdict |
|---|---|
| Clear a run of messages in one hold of the lock | Rejected on reading. They would count as started while a slow method ahead of them ran, and a break or a leaver would wait for that. |
| Move the object to each link's worker in turn | Rejected on reading. Its order would cost a hand-over of up to a tick for each batch. |
| A permit in each mailed message | It makes every message larger, and one count of disturbances for the node would void them all at any break. |
| **One *clearance* for each link, in its tray** | Chosen. It covers plain messages from some number on, until the lease's end. |

A worker starts a message by leaving a *note* under the tray's lock. A cancellation, a refusal, a break, a suspension or a choked link first withdraws the clearance and takes the notes.
So a start is either known by then, or is judged under the link's lock as before. The next clearance covers only later arrivals. Gates are checked by the vat, which has not changed.
A note writes no frame, so it can be taken in the middle of any step. Notices, relayed calls, calls to roots and a busy peer's late answers still go to the link.

2,000 worlds with held-up threads started 60,262 messages so. None had a note taken by a withdrawal, so that race is staged in `tests/threads/owners/clearance.rs`.

**What I got wrong.** A note repeats what `clear` does to an answer, and I took a call that has been cleared for one that has started. A reader found a bug in each within a quarter of an hour: 10.811 and 10.810.

## Each change's gain

`hot-object` offers one object about 170,000 messages a second, which is over twice what `big-tenant` does.

| Build | Errors | Thousand starts a second at its node, in the surge |
|---|---|---|
| Before (0645e641) | 363,611 | 269 to 351 |
| Lanes in a hash table (166c7fbc) | 630,060 | 235 to 292 |
| That, with 20 ms more for sessions, a lag that is learnt from the queue, small lumps and no slow tenants | 899,146 | 179 to 301 |
| Clearances, without those (2f80e046) | 201,389 | 315 to 395 |
| With them, but slow tenants; and without | 189,795; 84,995 | 267 to 393; 274 to 371 |
| Today's windows, sorting, and busy objects (9f4c39b6) | **0** | 362 to 393 |
| The same with no slow tenants | 68,426 | 334 to 434 |

In the run with no error the hot worker was 76 to 91% busy with up to 209,000 starts a second, senders still gathered up to 145,000 messages, and the share p99 reached 3 s. So that load is at its limit.

| `far-giants` | Offered, thousand a second | Errors | Share p99 excess in the surge's seconds, ms |
|---|---|---|---|
| Before | 312 | 4,824 | 1,819 to 3,670 |
| Lanes in a hash table, in a quieter minute | 312 | 0 | 90 to 279 |
| With 20 ms more for sessions, and the rest of that trial | 312 | 0 | 68 to 93 |
| 9f4c39b6 | 384 | 0 | 73 to 120 |
| The same, under a profiler, with its four cores full | 552 | 829,428 | Over 1% failed |

Its p99 with no surge is 53 to 130 ms, which is a loss on its path.

**Tries that failed.**

- Learning the lag from the host's mean queue. Lumps, and starts that are told a tick late, make a queue of 5 ms on a host that keeps up. So the lag stayed near zero.
- Trimming from the whole last window, with its part of the pool. Three of the overload tests then refused bystanders or missed their p99. It is now trimmed from what its pace has earned.
- Doing without slow tenants showed no clear gain, and they stay.

## What stands in the way

**Both large workloads still failed** with 9f4c39b6, in short runs on 24 cores that others' tests also used: threads waited for a core for up to 2.6 s in a second.
`big-tenant` (seed 55204) had no error for the surge's first seven seconds, and then 93,252. `rush-hour` (seed 9812) had 810,213. That run led to the revoked import and the worker with no help.
**Those two were mended afterwards (6b706aff), and neither workload has been run since.**

- One object runs on one core, at about 4.3 µs a message with the rest of its worker's work. Its queue is still sorted, which is about a tenth of that.
- One link is read and written by one worker. A call with a promise, and handing an import to a neighbour, still wait for it. They were a fifth of the waits.
- After a refusal, a session's one-way messages take the link's lock until one is accepted.
- A slow tenant's quota comes once in a tick, so its messages come in bursts, and its host idles between them on a long path.
- What waits behind a lost batch gets its credit back, and then joins its object's queue uncounted.
- **Redemptions still have no allowance.** The giver must be refused, by word from the host on another link than her message takes. That needs a frame.

`hot-server` with ten nodes of one core, seed 55203 and `hot_nodes = [1, 0.01, 0.9]` was run only before the changes to windows and sorting (166c7fbc).
It carried 258,000 messages a second at best. Offered 2.3 times that it started 182,000 to 215,000, and at 5.4 times 254,000 to 287,000, which says more of the machine than of the load.
The share p99 was 130 to 164 ms in each surge's first second and 27 to 55 ms after, and the second after the next had no error.

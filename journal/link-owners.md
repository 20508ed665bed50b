# No worker waits for another

## The problem

A send took its link's lock from whichever worker ran it, and held its own meanwhile. A local send took the lock of the worker that had its object, and a tick took all of them. So one thread that lost its core stalled the node.
On four full cores, workers waited for links for 0.4 to 0.55 s of each second. Spinning was the largest entry in a profile, at 5.5%, and nearly half of it was in sends.

All figures are from `--release` builds without LTO, on 14 cores of a virtual machine whose other 18 were compiling. It was noisy, and **most are single runs.** "Before" is 17d12099, or the same build with the change switched off.

## Options

| Option | Verdict |
|---|---|
| One queue for each pair of workers | Rejected on reading. Two workers' messages to one object, or a write and then its share, would need an order between the queues. |
| Every step through a queue | Over a hundred places need a step's result at once. |
| **One *tray* for each link, which whoever comes to the link empties first** | Chosen. A step that has been left is as good as taken, so order, barriers, recalls and flushes needed no new rule. |

Three variants were built behind a switch (bfaf738c). The hot node of `hot-flood` has four cores, and gets six times the base load. Each cell is its worst second.

| Variant | Seed | CPU, ms | Waits for links, ms | Longest backlog | Errors | Share p50 and p99, ms |
|---|---|---|---|---|---|---|
| Take the lock, as before | 7451 | 3,643; 3,660 | 395; 554 | 8,207; 24,400 | 0; 0 | |
| | 7452 | 3,293 | 397 | 883 | 0 | 2.2; 18 |
| Take it if free, and else leave the step | 7451 | 3,475 | 260 | 405,374 | 370 | |
| | 7456 | 3,687 | 156 | 21,014 | 0 | 3.1; 127 |
| Always leave messages and replies, but errands only if busy | 7451 | 3,076 | 92 | 74 | 0 | |
| | 7452 | 2,911 | 62 | 1,296 | 0 | 2.0; 19 |
| | 7456 | 3,602 | 416 | 641,611 | 111,190 | Collapsed |
| **Always leave it** | 7451 | 2,942 | 39 | 103 | 0 | |
| | 7452 | 3,037 | 76 | 249 | 0 | 2.3; 37 |
| | 7456 | 3,342 | 313 | 489,092 | 138,636 | Collapsed |

| `heavy-link`, seed 7453 | Hot node's CPU, ms | Waits for links, ms | Share p99, ms |
|---|---|---|---|
| Take the lock | 1,962 | 190 | 124 |
| Take it if free | 2,417 | 87 | 110 |
| **Always leave it** | 2,251 | 28 | 86 |

Leaving always takes the least CPU on a full node, probably because a link's tables stay in one core's cache. It is also the only variant in which a worker seldom holds another's link when it loses its core.
The collapses were not about the variant: see [claims](#claims).

**The cost** is a turn for each errand, which is up to 400 µs on a busy node. In `heavy-link` the median share took 0.8 ms longer, and the node spread over four workers in place of three.
So the third variant was tried again at four times the base load (b21056ca). Its medians were 2.3 and 1.9 ms against 2.0 and 2.0, on seeds 7457 and 7458, and its p99 was no better. A node with one worker leaves nothing.

## What a left step must not change

| Race | Rule |
|---|---|
| A one-way message must fail before `send` returns, or not be refused. | Its room is the tray's 4 MiB, and its sender's quota of waiting bytes. If the link would have refused it, it goes as accepted, and its session then asks first. So a ration can be passed by one trayful. A call is judged when its step is taken, since its caller hears. |
| A host is told that a shut sender has nothing left. | A Shut has the session ask first, and then empties the tray. |
| A step that is under way finds a promise settled, and passes the import on ahead of a write that was left. | A promise empties its value's tray before it settles. |
| A stop, a removal or a close begins. | Taking every worker's lock empties every tray, and a node that is closing leaves nothing. |
| A mailed message is about to start, and its link is stuck. | After 200 µs it is set aside with its followers, and the owner resumes it. |

**What I got wrong.** Emptying a tray first means that any step may run others. One of those put a mailbox's set-aside messages back while the next was being judged, and they started out of order. The tests with free-running threads found it at once, and the simulator's staged races had not. What a left step brings for a mailbox now goes through the inbox.

## A frozen thread

A debugger stopped one of the hot node's worker threads for 200 ms, nine times in a run (seed 7461). Before, six of the nine stalled at least one other worker for 150 ms or more.
With trays (b21056ca) none did. Two stalled their own worker, and in the rest another thread stood in. `a_frozen_worker_delays_only_its_own_links_and_objects` stops a thread that has both its worker's lock and its link's.

## Claims

The collapses had one worker with 490,000 messages and three with none, and moving its links away did not help. Its backlog held nearly all of the 131,072 claim rows, so the others mailed it what they read.

| Eight times the base load, seed 7459 (b21056ca) | Thousand starts a second | Errors |
|---|---|---|
| Trays alone | 135 | 505,268 |
| With batches of 16 kB | 160 | 314,518 |
| With turns by time, between hand-offs and other jobs | 192 | 310,447 |
| **With 1,048,576 rows** | 349 | 0 |

A node now gets 2,097,152 rows, which is 8 MiB, when its second worker joins. One that has never needed that keeps the small table, and its cache.

| The same load, with all of this (385ac69c) | Thousand starts a second, before | After | Errors, before | After |
|---|---|---|---|---|
| Seed 7462 | 241 | 248 | 0 | 221,161 |
| 7463 | 108 | 296 | 6 | 0 |
| 7464 | 65 | 237 | 8,704 | 249,036 |

So the worst case does more work, but **more is refused.** In the run that was read, the backlog formed at the one worker that had three links when the load came, and the other three kept up. Nothing bounded it in these builds. The later build has other changes too.

Smaller batches and turns by time were not taken. Their gains are small, from one run each, and may only be a later start of the same loop. They were not tried together with more rows.

## Ticks

Each worker now reviews its own mailboxes, and the last to finish adds the rations up. It visits only the tenants that have had work since the last tick, or still have something waiting.
Without a drain, a tick takes no other worker's lock. Its gain alone was not timed, nor the case of 25,000 idle tenants.

## Scaling

`bench ramp` on `hot-node` with eight neighbours, seed 7455, in steps of 10%. This is bfaf738c, without the claim rows.

| Hot cores | Thousand messages a second carried, in all | Share p99 in the steps from 450,000, ms |
|---|---|---|
| 1 | 146 | |
| 4, before | 545 | 25; 70; 27; 128 |
| 4 | 599 | 10; 14; 18; 16 |

So four cores carry 4.1 times what one does. They had 3.7 times that figure before.

## What stands in the way

- **A message for an object that another worker has** is cleared and started under its link's lock, by that worker, which empties the tray too. With free cores the waits that are left are 10 to 20 ms a second for each worker. `big-tenant` has 15% of its messages on two objects, and on 14 cores, which it fills, they were 150 to 400 ms, and it had a million errors (seed 7454, bfaf738c, 15 s, a million objects).
  The owner could clear such a message as it mails it. But a refusal, a cancellation, a recall and a stop's hold all judge it later, and each would need a rule.
- **Reduced `rush-hour` on seed 7106 still fails,** with 132,205 bystander errors and a share p99 of 2.5 s (385ac69c, 14 cores, a million objects). Its hot node ran for at most 2.8 cores, and waited for 5.3.
- In `big-tenant` the hot node spread over seven workers that each got a third of a core. The rule against recruiting for a starved worker did not hold.
- One link is still read by one worker.
- A call with a timeout or a promise needs its number, so its thread waits for a busy link, as `ready` does. It holds no lock meanwhile.
- Adding, removing and freeing a peer take every worker's lock.

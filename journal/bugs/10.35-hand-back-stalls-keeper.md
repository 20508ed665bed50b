# 10.35: a keeper with many tenants stalled itself in a hand-back

**Found by** a model running 12,500 tenants on each of four nodes, and killing one. The workload is `many-tenants`.

**How it showed.** From the home's restart on, the keeper's backlog grew, and it outlasted the load by most of a minute. Shares between healthy nodes took tens of seconds, and objects were freed late.

**Cause.** A drain is polled every 1 to 10 ms, with every worker's lock held. Each poll walked all the tenants five times or more, and every session that had yet to answer.
It took 20 to 50 ms, so the workers hardly ran, and the drain waited for the backlog that it caused.

**Fix.**

- A node lists its *debtors*: the tenants that have owed work, or a message at a facet. A tenant joins under the lock that its token already takes, and a poll drops those that have nothing left. Polls visit only those.
- A poll looks at the awaited senders until it has found 512 that still are, and the next goes on from there. One that is stale is only waited for longer, and all are asked afresh before a hold or a cut.
- The wait rests nine times as long as the poll took, up to 250 ms. That covers what still grows: the debtors under a backlog, and the steps below.
- Listing who is behind, which a keeper does on each tick between two tries, took time for each pair of a sender and a tenant. It now looks them up.

`many-tenants` on seed 7401, one run each, without LTO, on eight cores of a busy machine:

| | Before | After |
|---|---|---|
| Result | Invalid, 365 bystander errors, 4 late frees | Valid, none, none |
| Share p99 excess | 45.6 s | 4.4 s |
| The keeper's workers all stood still, of each second | 0.76 to 1.0 s, for a minute | 0.14 to 0.24 s, and 0.66 s at the hand-over |
| From the restart until the home served | 69 s | 22 s |

The changes were not timed apart. An earlier trial of the rest alone, on another contact graph, gave a p99 of 1.1 to 3.4 s against 7 to 26 s, and was not enough at twice the load.

**Not taken.** Node-wide counts by round and reach would say whether anybody is behind, but a drain also needs to know who, and every one-way message would write to one shared line of memory.

**Wrong guesses.** Vouches and searches were blamed first. Removing the searches did not speed recovery.

**What is left.** The hand-back still came only once the load had ended, which is part of [10.2](10.2-collapse.md). The 4.4 s is from the eight seconds after the restart, when 47,000 tasks were ready at one worker.
Beginning a drain and shutting its senders still visit every tenant that moves. During a hold, so does the tick, and each poll that finds no owed work, as it looks for running calls.

**Tests.** `short_steps/drains.rs` counts the rows that a poll touches. Without the fix they grew from 2,010 to 20,010 with the tenants, and from 3,027 to 12,027 with the senders. `slow_looks_take_a_tenth_of_the_time` is for the rest.

**A second check,** by a model that had not written the fix, gave 5 to 700 tenants random owed work: plain one-way messages, ones on promises and through facets, and chains. Some began only after the first polls.
Each run then stopped the node or moved the tenants, and compared what ran with what was sent. All 400 on a paused clock agreed, and so did 50 in real time with four threads.

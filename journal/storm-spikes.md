# Bystanders' worst seconds in a storm

## The problem

In `storm.toml`, single seconds had a p99 excess of 50 to 110 ms. We expected one long job: a takeover loading its
peers, a table growing, or a sweep.

## What we found

We logged every job, read and send that took over 4 ms, with its thread's CPU time, under a sampling profiler. Takeovers
did not show. Jobs of tens of milliseconds were the generator's batches of repairs, on the struck nodes.

| Cause | Evidence | Outcome |
|---|---|---|
| A break woke all its watchers at once | Spikes came 10 s after each fault, when its links' fences ended. Each bystander then had 31 ms of extra work, and its watchers were queued ahead of every message. | They are woken over 256 rounds of the queue. |
| Zeroing huge pages | 4 to 7 ms each on this virtual machine, whenever a heap grew. | Left. One run without huge pages had 473 long steps against 1,177, and peaked at 3.7 GiB against 4.6. |
| Too few cores | The run keeps about 11 of 16 busy, relay and profiler included. Beside other work, every second is slow. | Not the runtime's. |

The p99 excess in the seconds in which fences ended, one run each. The first had more competition for its cores, so it
overstates the gain.

| Second | 25 | 55 | 76 | 95 | 114 |
|---|---|---|---|---|---|
| All at once | 43 ms | 42 ms | 58 ms | 31 ms | 24 ms |
| A few at a time | 14 ms | 9 ms | 34 ms | 13 ms | 9 ms |
| The same, without huge pages | 13 ms | 18 ms | 23 ms | 22 ms | 26 ms |

## What is left

Each of the last two runs still had one second over 50 ms: 55 ms in second 123, and 51 ms in second 105. In both, most
nodes and the relay slowed together for about 100 ms. The first of them had a like event exactly 120 s earlier, before any
fault, which points to the machine. That is not proven.

On an idle machine with all 32 cores, three later runs had worst seconds of 16, 24 and 18 ms. That build also has [the new scheduling](several-workers.md), so the two causes are not told apart.

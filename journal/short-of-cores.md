# A node that is short of cores

## The problem

A peak [collapsed when its machine lost CPU](bugs/10.922-peak-collapses-without-cores.md): each core that was left did little more than half as much.

Unless it says otherwise, each figure is **one run** of a *small* `bad-minute`: five nodes on twelve cores, 45% of the rates, no fault, and a surge of 7 s, beside four busy loops. A surge offers 452,000 messages a second.
The virtual machine's other cores were compiling, and its pace varied by a quarter from minute to minute. That load is about all that fits, so only large differences mean anything. The switches are in 81fdc6fb, a26d0623 and 60f3f1fb.

## Where the time goes

These are of 0954f76a, with 50% of the rates (seed 72101), in a usual second of the surge.

| | No loops | Four loops |
|---|---|---|
| Thousand starts a second, of 502 | 502 | 300 |
| The workers' cores; thousand starts for each | 6.5; 77 | 6.6; 45 |
| Workers at work | 11 | 17 |
| Threads that wait for a core; for a lock | 1.0; 0.2 | 15; 4.3 |
| Helpers' cores | 0.2 | 0.7 |
| Workers that are at full stride | 5 | 0.4 |

The profile is flat: spinning for locks is 5% of the workers' time, and the scheduler about as much. So the loss is not in one place. Three rules went by the clock, by which a thread that has lost its core looks busy:

| What the clock said | What followed |
|---|---|
| The owner has been in its jobs for too long. | A stand-in took the sockets, and waited for the lock that the owner held. |
| That job took 2 ms, so its tenant is slow. | The tenant's next job gave the sockets to another thread at once. |
| The worker is full. | Another joined. One with under 0.65 of a core was never *full*, but its load was taken as 0.65, so two never became one either. |

Long turns also made a node with few links look like one whose callers wait for each reply, so it lost its stride.

A small loss is enough. Senders go on at their full rate, so all of it comes out of the starts, and what waits costs more.

## Options

| Trial | Seed | Withheld by the host, s | Errors | Thousand starts a second | For each core | Workers | Waiting for a core |
|---|---|---|---|---|---|---|---|
| No stand-in before 30 ms, no helpers, and no slow tenants | 72102 | | 12,423 | 403 | 72 | 14 | 5.8 |
| That, and a waiter for a lock sleeps after 20 µs | | | 279,263 | 297 | 52 | 16 | 8.2 |
| That, with two workers at most | | | 0 | 452 | 84 | 10 | 2.3 |
| That, with one | | | 0 | 406 | 92 | 5 | 0.3 |
| *In a slower minute:* no change | 72102 | | 405,993 | 244 | 39 | 17 | 14.9 |
| Two workers at most, and nothing else | | | 47,271 | 282 | 51 | 10 | 8.2 |
| *Threads:* the kernel's waits decide on stand-ins, slow tenants and the stride | | | 409,144 | 237 | 43 | 17 | 8.9 |
| Threads, and a worker's load is its CPU time | | | 216,653 | 304 | 56 | 10 | 3.7 |
| *Later:* no change | 72106 | 5 | 344,876 | 240 | 45 | 15 | 14.3 |
| **Threads, and a node gives up a worker while they wait for 15% of their time** | | 0 | 23,725 | 420 | 86 | 7.2 | 0.9 |
| That, with a stride twice as long | | 0 | 112,516 | 367 | 76 | 7.2 | 0.9 |
| *With much withheld:* threads, and giving up at 25% | 72107; 72108 | 13; 18 | 121,822; 259,260 | 323; 293 | 59; 59 | 9.8; 8.6 | 1.5; 1.3 |
| At 35% | | 13; 28 | 167,704; 426,926 | 298; 247 | 54; 48 | 10.6; 9.2 | 2.2; 2.0 |
| At 25%, without *threads* | | 23; 30 | 457,122; 255,515 | 212; 212 | 44; 47 | 6.2; 5.2 | 2.7; 2.5 |

So neither half does much alone. At full size, on 32 cores with eleven loops and a host that withheld much, one worker for each node started 915,000 messages a second on 11.0 cores, and two started 479,000 on 12.4.

**Wrong guesses.** I expected spinning to be the cost, and sleeping sooner made it worse. I expected a longer stride to buy slack: it gained a quarter in two runs at full size, and lost in the small ones, so it is not taken.
Taking CPU time for the load made workers join only after half a second, and one failure kept them apart for longer.

## What was built

Each thread reads its running and waiting times from `/proc/thread-self/schedstat`, once in 10 ms of work. CPU time alone cannot tell a thread that waits for a core from one that is blocked in a method, which does need a stand-in.

- While a worker waits for over a tenth of its time, a late owner that is not asleep keeps the sockets for up to 30 ms more.
- A job's wait for a core does not count towards its being slow.
- A full worker that is short of a core takes its full stride, and so calls no helper.
- Two workers must get 1.35 cores between them, and each further one 0.8 more. If they get less and wait for a tenth of their time, none joins.
- If two get under 1.05 cores and wait for 30% of their time, one leaves, and none joins for half a second to two.

## At full size

A short `bad-minute` with the full rates, a million objects and no fault, on a quiet 32-core machine whose host withheld next to nothing. 76fd9979 and 46ccde07 took turns, with seeds 72111 to 72113. The second has the scripts, in `trials/`.
**It gave a worker up sooner than today's rule does:** at 1.35 cores and 22%. A surge offers 1,008,000 messages a second.

| | Before | After |
|---|---|---|
| No loops: thousand starts for each core | 66; 67; 70 | 66; 67; 67 |
| The surge's worst second, ms. None had an error. | 188; 72; 47 | 54; 33; 49 |
| Eleven loops: thousand starts for each core | 60; 54; 58 | 60; 62; 59 |
| **That, against no loops** | 90%; 82%; 83% | 90%; 92%; 89% |
| Thousand starts a second | 902; 815; 903 | 820; 873; 855 |
| Errors | 124,387; 140,098; 39,466 | 301,713; 76,776; 233,174 |
| Workers; their cores | 38 to 40; 15.0 to 15.6 | 28; 13.8 to 14.5 |
| Threads that wait for a core; for a lock | 14 to 18; 1.8 to 2.7 | 3.0 to 3.8; 0.2 to 0.3 |
| The p99 in the second after the next, ms | 762; 1,606; over 1% failed | 2,392; 1,622; over 1% failed |

So each core did more, but the nodes left a core to the loops, and two runs of three had more errors. A node that needs 1.2 cores had fallen back to one worker, which cannot carry it.
One worker starts about 76,000 messages a second, which two do on 1.15 cores. So a worker now leaves only below that. **That last change is by this reasoning, and was not timed.**

## What stands in the way

The goal of 85% for each core was met, and that of being back to normal in 2 s was not. This surge needs 15 cores for its workers and about 3 for the emulated network, which with eleven loops is nearly the whole machine. Its workers got 14 to 15.6.
What does not fit waits for seconds in its senders' queues, and takes as long to clear. So it takes a cheaper message, or queues that are bounded in time.
The table was not made with a fault, or for `revocable-peak`.

## What it costs

- On a machine that is short of cores, a tenant's first slow method that computes holds its worker's sockets for up to 40 ms, where it was 4. One that blocks holds them for up to 12.
- A node no longer wins more of a crowded machine by running more workers.
- One more descriptor for each thread, and a read of it in each 10 ms.
- Time that a hypervisor withholds is not counted as a wait, until it makes the guest's own queues grow.

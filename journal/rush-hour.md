# What was full in `rush-hour`

## The problem

With [several workers](workers-measured.md), `rush-hour` still had 4,405 to 27,160 bystander errors and a share p99 of 12 to 15 s. Its runs were invalid, and some took over 240 s.
We assumed that its busiest node was short of cores.

## Method

`73757fe6` prints, for each second, each node's CPU and its generator's lateness, each worker's idle time, the mailboxes, and each path's window. `c34b5a72`, `75500e0f` and `19041e1b` add switches and time the locks.
The runs had the whole load on a 32-core AMD EPYC virtual machine, without LTO, and were cut to 8 to 30 s. **Each cell is one run.** *Stolen* is how many core-seconds the machine's host withheld. Where two runs shared a reading, each has half.

During the surge the busiest node's six workers were 30% idle, and in three runs of four its mailboxes held a few hundred messages. But its generator fell up to 10 s behind. There were four causes.

## 1. A busy node looked like a queue on the path

On a path of 2 ms, a quarter of a millisecond counted as a queue. A busy node takes longer than that to read its socket. So each random loss cut the window, to 55 KiB for a link that needed 19 MB/s, and up to 21 MB waited behind it.

| | The generator's lateness in the surge, seed 9702 | A modelled surge: the slowest batch | Lost at a real bottleneck of 2 ms |
|---|---|---|---|
| Before | 1.2 to 5.4 s | 295 to 1,028 ms | 0.3% |
| Cut only at 20% loss | 35 to 192 ms | | It would approach 20%. |
| **A queue under 5 ms counts only with 6% loss** | 411 ms | 26 to 44 ms | 2.9%, and the transfer takes 1% longer |

That node's cuts fell from 27 a second to 1. Seed 9701 had no such path. The cost is that a shallow queue now loses more before grano backs off, which is harder on a TCP flow beside it. That was not measured.

## 2. The generator kept a tenant to one core

One lock covered all that a tenant holds, and was held over each send. One task issued the node's 110,000 arrivals a second, 512 in a job, and three quarters were that tenant's. Workers that delivered a share to it slept on the same lock.

| The surge alone | Shares over 10 ms | Over 50 ms | Lateness, ms | Cores |
|---|---|---|---|---|
| Before | 30% | 27% | 411 | 3.8 |
| Two tasks | 29% | 29% | 465 | 3.9 |
| One, in jobs of 64 | 8.7% | 0.1% | 30 | 3.1 |
| Four, in jobs of 64 | 26% | 24% | 1,533 | 4.1 |
| And spinning for the lock | 0.6% | 0.1% | 10 | 3.5 |
| Eight in jobs of 16, spinning, and sending outside the lock | 0.5% | 0.1% | 2 | 3.1 |

Spinning collapsed again once repairs began. So now each of up to 256 locks covers some of a tenant's places, and nothing else is held over a send. The rates, the picks, the timing of repairs and the checker are as before, but a seed gives other arrivals.

Short jobs had a cost that we missed at first. On a full node a generator has one turn among hundreds of tenants, so a keeper's was 4.6 s late, which also spared that node. A late generator now hands batches to 16 other peers.

Setup took 37 to 68 s, since it filled a contact's slots 256 at a time, a round trip each. With eight batches in flight it takes 11 s.

## 3. Contention fed on itself

A job that waits for links' locks passes 2 ms, and looks like a slow method. It gets a stand-in, up to 1,000 times a second, and that contends too. Waiting counted as load, so more workers joined. And a waiter that sleeps is handed the lock while it is still waking.

| Shares over 10 ms; over 50 ms | Stolen | The surge | The repairs after the restart | Cores spent waiting then |
|---|---|---|---|---|
| With 1 and 2 | 5 | 10%; 0.2% | 50%; 25% | 3.6 |
| No stand-in for 40 ms | 0.6 | 0.6%; 0.1% | 20%; 3.1% | 1.7 |
| And only four workers | 0.2 | 0.6%; 0.1% | 8.1%; 2.5% | 0.4 |
| With 1 and 2, on a busier host | 13 | 7.4%; 1.2% | 27%; 7.6% | 2.1 |
| a. Yield for 2 ms before sleeping | 69 | 4.3%; 0.1% | 53%; 20% | 3.0 |
| b. No stand-in while locks are contended | 69 | 26%; 9.8% | 65%; 37%, with about 1,800 errors | 3.4 |
| a and b | 13 | 0.7%; 0.1% | 48%; 25%, with about 1,500 errors | 3.3 |
| a, b, and c: waits are no load | 8 | 22%; 12% | 25%; 12% | 0.9 |

The host's other tenants swamp the differences in the last five rows, so we do not know what a, b or c gains alone. The last section compares all three with none.

## 4. Refusals after a pause

In `storm`, about 250 messages to a node were refused after its pause of 3 s. A sender ignores a firm ration for as long again as an outage lasted. But the host took the arriving backlog for an overload, and kept that verdict while it shrank.
The sender now says that it is catching up, and the host judges afresh after that. On virtual time, 4 s out at 0.7 of what fits had 5,694 refused, and now has none. A longer excuse would have let a real overload in for that long.

## `micro overload`

At 5 times, the share p99 was 3.6 ms. The host started 14,600 calls a second where 18,519 are taken to fit: a call costs it 19 µs beside its method, not the 4 µs assumed. In a profile on a loaded machine, the kernel had about a quarter of that overhead, and the largest other parts were first touches of a waiting message and its object.
So "0.9 times" is an overload there, and had 975 refused, and 85% within 1 s is out of reach. It answered 67% in a run of 8 s and 76% in one of 20 s, which is 85% and 96% of its real pace. The calls' p99 of 4.0 to 4.7 s is [the first backlog](the-first-backlog.md). Recovery took 0.55 s, and was not traced.

## Whole runs

The first three were valid and kept every promise; the others' verdicts were not kept. No run broke a bystander's reference. None has a control of `d110e4e`. The first three are of `19041e1b` with a, b and c, **before a late generator got help**.

| Workload, seed | Stolen; used, core-seconds | Bystander errors | p99 excess, ms | Its worst second |
|---|---|---|---|---|
| `rush-hour`, 9705 | 7; 1,119 | 0 in 25 million deliveries | **827** | **4,588** |
| `storm` with 1% loss, 9706 | 200; 3,215 | 0 in 44 million | **23** | **737** |
| `first-meetings` with 1% loss, for 25 s, 9707 | 6; 258 | 0 | 4.2 | 5 |
| The same with 1 and 2 only, 9704 | 464; 337 | 0 | 62 | |

That `rush-hour` took 86 s. Its ten worst seconds were those from 36 to 45, after the restart, and its slowest shares were the late keeper's. In `storm` they came from one node that had no fault, and were not traced. An earlier `storm`, with 298 stolen in under a minute, had over 24,000 errors.
`first-meetings` needs 4.3 cores, which explains its 236 ms on four.

We then ran `rush-hour` with that help, without and with a, b and c in turn (`424f3f0c`). The host withheld 30 to 58% of the CPU, so the load did not fit.

| Seed | Without: stolen; errors; deliveries, millions | With |
|---|---|---|
| 9711 | 1,178; 3.6; 16.8 | 1,051; 4.2; 17.1 |
| 9712 | 1,238; 5.1; 15.1 | 894; 2.6; 19.6 |
| 9713 | 691; 2.5; 21.6 | 514; 1.0; 23.7 |

The results follow what was stolen. They show only that the three do no great harm on a starved machine. We kept them for the first three rows of section 3.

## What is left

- **The final code has had no run on a quiet machine.** A generator that keeps up offers more during the repairs, so errors may come back there.
- Those seconds are the hard part: the busiest node's workers were all full, and waited for locks for up to half of their time. Four workers did better than seven.
- The host does not pace repair. It cannot tell a repair from any other call, and paces those who await `ready()`. The workload's repairs have fixed times, so making them wait would change its load.
- A node that is late by over 5 ms still looks like a queue. That is probably why the starved runs said that the path was not keeping up.

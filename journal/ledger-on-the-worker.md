Of this entry's code, main has the heartbeats' turns, and [later](cost-of-tickets.md) the mint without a task. There a write stands in for a round only for 0.1 s, since a takeover is timed from the home's last call.
The executor and the end of polling are only in commit 832e36d.

# A quieter ledger, on the worker's thread

## The problem

On 1,000 one-core machines a packet costs about 140 µs, and in a 60-node stand-in the ledgers sent a quarter of all packets, with
hardly any writes. Their threads woke 2,700 times a second. A mint took 1.4 ms of CPU against a roof of 0.1, and crossed between threads 14 times.

The machine was shared and overloaded throughout, so the same work cost about twice its usual CPU. Counts are the figures to trust. CPU is compared
only between runs that were made at the same time, one of each. Builds other than `c7a24b3` had no link-time optimisation.

## Heartbeats

The lease must be renewed twice a second, and some keeper must hear the home as often, or the takeover's timing changes. That is four messages a second. There were eight.

| Option | Messages a second | Verdict |
|---|---|---|
| Both keepers at each round, as released | 8 | |
| One keeper at each round, the other every 2 s | 5 | Not built: more messages, and the second would barely stay in step. |
| The keepers take turns (chosen) | 4 | |
| A round each second | 2 | Not built: it needs a longer lease or a shorter outage that is survived. |
| Keepers renew the lease unasked, by their own clocks | 4 | Not built: the home must still be heard twice a second. |

openraft cannot skip a follower, and it logs a warning for a heartbeat that fails. It also refuses writes unless heartbeats feed its own lease. So a skipped
follower's last answer is handed back to it. The lease that matters is computed from real answers only.

Two things had to follow. A keeper stands by a silent leader for 2.9 s and not 2.5, or the one that heard last would let the other win half a second early.
And being in step now goes by the log and not by what is applied, since news of a commit may take a second.

The group's task polled four times a second on each member. Heartbeats now wake it, and its timer is only a deadline that they keep moving.

| In the simulation | Before | After |
|---|---|---|
| Messages a second, idle | 8 | 4 |
| Messages for each write, at one a second | 7.7 with turns alone | 7.0 once a write to one keeper also stands in for the other's round |
| From a cut to a keeper serving, 100 seeds, idle: least, median, most | 5.66, 5.92, 6.45 s | 5.42, 5.81, 6.36 s |
| The same under writes | 5.74, 6.12, 6.67 s | 5.45, 5.98, 6.50 s |

The first try woke a leader only each second, and a cut-off home then gave up late. A test caught it.

The stand-in below has no calls or shares: 60 nodes mint 1 and revoke 0.5 a second in all, and each saves an object once a second. Its packets include the transport's and those saves' calls.

| | Packets a second | Sleeps of the `ledger` threads |
|---|---|---|
| With the released transport: before | 3,318 | 2,296 |
| Turns, and no polling | 2,801 | 1,096 |
| With the later transport: no polling, but both keepers at each round, on the ledger's thread | 1,498 | 1,302 |
| Everything here | 1,188 | 12 |

## Whose thread

Raft's tasks must run one at a time, be dropped together, and sometimes run long, as when they read a snapshot.

| Option | Verdict |
|---|---|
| Whoever wakes a task runs it | A waker may be called under the node's lock. And a mint in a method would send the ledger's messages as that method's. |
| Spawn each task on the node's workers | They would run side by side, and a snapshot would hold up shares. |
| Enter tokio's runtime from the worker | Its own thread holds it while asleep, and it cannot be nested. |
| A small executor that one task of the worker drives as a guest (chosen) | |

The executor keeps its own timers, and whoever runs it waits for the first. With tokio's, the timer that lets the second keeper step in would have woken the ledger's thread for every write.
After a turn of 2 ms, or a wait of 20 ms for the guest, the tasks go back to the ledger's thread for 250 ms. So bulk work leaves the worker, and an overloaded worker does not add to a heartbeat's delay.

A mint also spawned a tokio task, so that its place in the queue was not held by a future that nobody polls. The queued write now owns that place. A revocation gets a task only if its caller gives up.

Ten nodes made 200 mints and 100 revocations a second and nothing else. The same run without them is subtracted. Each figure includes the remote call that asks for the mint, and the checker's attempts on revoked tickets.

| For each write | Sleeps, all threads | Of the `ledger` thread | Of tokio's | CPU | Mint p50, p99 |
|---|---|---|---|---|---|
| `c7a24b3` | 24.1 | 5.0 | 2.1 | 2.8 ms | 2.9, 10.1 ms |
| All but the guest | 22.2 | 5.2 | 0.2 | 3.2 ms | 3.0, 10.9 ms |
| With the guest | 16.5 | 0.3 | 0.2 | 2.8 ms | 2.6, 9.1 ms |

## The miss

The goal was a third of the CPU. The guest gains 11% by itself, and against `c7a24b3`, which had link-time optimisation, no gain shows. The guess that the crossings were most of the cost was wrong: the work moved to the worker, and cost nearly as much there.

- A write runs about 500,000 instructions in the three members' tasks, by callgrind, on cold caches. 210,000 are nine turns of openraft's main loop, and a third of those publish its metrics.
  The memberships were cloned for each message, which is mended. Much less would take a Raft of our own, for at most a tenth of a core in the main job.
- Half of the remaining sleeps are in a little over two syncs, which take over a fifth of the CPU. A bare loop that appends 1,200 bytes every 30 ms gave these, twice:

| Journal | CPU for a sync | Sleeps |
|---|---|---|
| Sparse, and then the two counts are written, as today | 254, 260 µs | 3.2 |
| Without the counts | 222, 237 | 3.2 |
| Written ahead, with the counts | 233, 242 | 3.0 |
| Written ahead, without them | 210, 229 | 3.0 |
| The same with `O_DIRECT` | 199, 222 | 3.0 |

Each of the two changes would save about 2% of a mint, and the counts are what shows a journal that has lost its end. Neither was made. That disk's ext4 has no journal of its own, so writing ahead may gain more elsewhere.

The home's worker wakes for its own sync, although the keeper's answer nearly always follows. Putting that off would save one of the workers' eight wake-ups, but could reorder what openraft hears of its log and its vote. It was not tried.

## At full speed

`grano bench micro`, in three alternating runs, with the ledger in memory. The last column includes other work on calls and saves.

| A second | `94158cd` | Before this work | After |
|---|---|---|---|
| `mint` | 45,000, 36,000, 41,000 | 18,000, 17,000, 23,000 | 32,000, 31,000, 31,000 |
| `save` | 141,000, 169,000, 140,000 | 58,000, 55,000, 55,000 | 113,000, 150,000, 74,000 |

With `--sync`, one run gave 21,000 mints and 65,000 saves. The goal for `mint` was 1.5 times `94158cd`, and it is at 0.8. The profile is flat: about a third of the host's instructions are minting and revoking
themselves, with no item over 7%, and the rest are two gated async calls and Raft. Sizing the buffers of tickets and records ahead saved about 2%.

Flushing memory to a table every 4 MiB and not 16 would free up to 12 MiB on a node. Under 500,000 mints it wrote half as much again to disk, and took 7% more CPU, so it was left.

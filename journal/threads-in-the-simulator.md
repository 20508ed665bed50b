# Threads in the simulator

**The problem.** Under one lock a node's steps were atomic, and the simulator ran each node until it was idle. With a lock for each link and each worker, another thread can come between any two steps.
A review had listed sixteen races that this allows, and five faults of the prototype. The simulator could show none of them.

## Options

| Option | Outcome |
|---|---|
| Delay and reorder *errands*, the values that one link leaves for the next | Built. It covers the steps that touch two links, but nothing between clearing a message and its method. |
| Real threads, of which one runs at a time, stopped wherever they hold no lock | Built. The vat already marks its locked sections, so this took three lines there, and none in a release build. |
| The same, stopped also before each hold of a link, with their worker's lock | Built. A thread that needs that lock has its holder go on first. |
| `loom` or `shuttle` | Not tried. Every lock and atomic in the vat and its libraries would need their types. |
| Running the other thread's steps inside the hook, on one stack | Rejected on reading: the vat's thread-locals would mix, and threads could end only in reverse order. |
| A named point in the code for each race | Rejected: they would move with every change. A staged race is instead run once for every place at which its thread can stop. |

## The races

`crates/grano-sim/tests/threads` stages each. With the `sabotage` feature a test also fails unless the removal of each of its rules is noticed.

| Race | Rules | Random worlds notice too |
|---|---|---|
| Send order; a send that takes its place late | `KeepPlace` | Seed 0 |
| Start order; a deposed thread, and an overwritten claim | `QueueBehindBacklog`, `ClaimObjects`, `OpenMailFirst` | Seeds 1 and 8; not the last |
| Barrier at Carol; one queue for all senders | `ClaimObjects` | |
| Barrier at Alice; certifying before the wait for credit | `PassInTurn` | As before |
| Single use; a clock that is read before the signature | `ExpiryAtSpending`, `CheckExpiry`, `SpendOnce` | Not the first |
| Breaks | `LastCheck`, `CheckCancelled` | Seldom |
| Revocation; marking only gated starts | `AwaitClearedTurns`, `RemovalAwaitsTurns` | No |
| Neighbours | `NeighboursGoOn` | No |
| Held gates | `OneHold` | Seed 160 |
| Loans | `RenewWhileLeading` | As before |
| Identity | `OneExport` | No |
| Pipelining; merged lanes | `FollowPiped`, `MergeLanes` | Not the last |
| Budget | `SumEveryWorker` | Seed 8 |
| Saved objects | `PauseHoldsObject` | No |
| Cycles | None. A queued message owns an `Arc`, and safe code cannot take that out. | |

"No" means not within 25 s of seeds on one core.

`SumEveryWorker` once changed only the sum that exact admission reads. When admission's quick answer came to cover most cases, 100 s of seeds no longer noticed it.
It now changes every reading of an account, and seed 8 fails with a queue that never ends.

## What it found

- **A spin.** While one thread checked a new peer's vouch, any other parsed the waiting batch again and again. Nine of the first 24 seeds never came to rest. The link's arrears now rest until the check has ended.
- **Eight other failures in the next 13,000 seeds were the simulator's own.** It added a removed peer again, or closed a node, without waiting for the last turns as a real node does. And its model expected a reference that had already broken to be restored.

## What it cannot show

A thread never stops while it holds a link's or a promise's lock. So a race between two atomic operations of one step is not tried, nor is a weak memory order.
Programs' sends and the reading of packets are split only at errands. The tests with free-running threads and the audit are left to find those.

# Workers: one node on several cores

## The problem

One lock guarded a node's endpoint, mailboxes and run lists (`one-owner.md`). On the ramp of `federation`'s mix, four cores carried 0.9 of what one did.
Giving each link its own lock is half of the cure. This entry is the other half: who runs an object, and who reads a socket.

## Options for the vat

Only the last was built. The others were rejected on reading.

| | |
|---|---|
| A lock for each tenant's mailbox, taken after a link's | Judging a message needs its link and its mailbox together. With that order it must let go of the mailbox in between, and so every rule for setting messages aside gains a race: a lost `resume`, or a put-back that passes the message in hand. One large tenant would also have one contended lock, taken three times for each message. |
| The same, taken before a link's, with deliveries left in a queue | It keeps the rules, but the tenant's lock is then held over link steps, and one tenant still has one core. |
| A home worker for each tenant | A message takes its link's lock five times. Most would do so from another core than the one that read them. |
| A shared read lock on the whole node, for ordinary steps | It keeps rare steps atomic, but adds a lock to every step. |
| **A whole set of tables for each worker, and a claim on each object** | Built. |

A worker has what the node had: one lock, and mailboxes, run lists and effects behind it. The mailbox's code hardly changed. A node with one worker is exactly as atomic as before.
All the workers' locks together are the old lock, so a drain's step, a removal and a close needed no new reasoning. That is the fourth option for nothing, since a thread holds its own worker's lock anyway.

What is left to reason about is small:

| Race | Rule |
|---|---|
| Two workers read messages for one object. | The first claim chooses the worker. The other leaves its message in that one's inbox, before it lets go of the link. |
| The holder reads a later message itself. | It opens its inbox before it queues anything. So does a local sender. |
| A gift is noted at one worker, and its giver's message waits at another. | The note takes the same inbox, and so stays ahead of the recipient's messages. |
| A hold compares the numbers of messages at two workers. | During a drain, numbers come from one counter, when the message is read. Otherwise no counter is shared. |
| A peer is removed while another worker starts its turn. | The count of last turns is taken under all locks, and shared. |
| A batch renews a loan between the ledger's check and its listing. | List first, and then check the lease by a fresh clock. |
| A freed peer's number is reused while a worker has its remains. | Each worker is told, and the last frees the number. |
| A reply passes an earlier resolution when a link moves. | A link moves only when its worker has no result waiting. |

### Where a claim is kept

It needs a worker's number and a count. An object is exactly one cache line, and has no spare bit.

| | |
|---|---|
| Four more bytes | Every object takes 80 bytes in place of 64, and straddles two lines. |
| Bits from the identifier | 57 are few enough already. |
| No count: the holder looks through its queue at the end of a turn | Quadratic, or else a second protocol with the inbox. |
| **A table of 131,072 counts, by identifier** | 512 KiB for a node. Objects that share a row share a worker, which is never wrong. |

### What is only nearly as before

- A remote sender whose messages wait at two workers has a meter at each, and gets the sum of their rations.
- A local sender's window and ration are each worker's own. `ready` asks the worker that has the object at that moment.
- Each worker that has started has a row for each peer.

## Options for the sockets

| | |
|---|---|
| One reader, which hands datagrams on | It was measured before: 1.2 times. |
| `SO_REUSEPORT`, with the kernel's hash | Every worker would wake at any load, and the node could not choose who has a link. Each would need handshakes, routes and TCP. |
| **The first worker lends steady links, each with a connected socket** | Built. The others have no handshakes, dials or TCP. Anything unusual sends the link back. |

Each further worker is a second copy of the runtime, with its own watchdog, so slow methods needed no new rule. The rule for a busy node's output is shared: a worker with one link would otherwise never count as busy.

## Wrong guesses

- I measured a worker's load by its CPU time. A full worker that slept on a link's lock then read 0.7, and nothing moved. It is now the time that was not spent waiting for work, unless the thread was short of a core.
- I expected a contended lock to cost its holder's remaining time. `parking_lot` yields and then sleeps after a few spins, and the sleeper holds its own worker's lock meanwhile.
  On a loaded machine, two workers waited for links for about 320 ms of each second, and for each other for 160. With 200 µs of spinning first, that was about 120 and 30.
- Two workers first became one only below 0.75 cores together. But one worker uses 0.66 of a core at 60,000 messages a second, and 0.77 at 150,000: most of a light load is wake-ups and packets.
  A node that had once spread would have stayed so. They now try at 1.3, and remember a failure.
- The threads test hung when each of its four threads had one worker, and a method blocked. That was the rig: it had no stand-in, as the runtime has.
- It hung once more, and that was the rig too. Idle workers' threads ticked thousands of times on a stopped clock, and each tick put a busy worker's yielded calls back. On a real clock their wait ends after one tick.
- A second copy of the whole turn, for the usual case, saved no instruction: the compiler stopped inlining what both called. Only the clearing is separate now. With two smaller changes that saves 3% of a one-way message.

## What was measured

Instructions are for builds without LTO. The second column includes the links' own tables and locks, which were not counted apart.

| | Before | Links and workers | With the plain turn |
|---|---|---|---|
| Call | 12,352 | 12,689 | 12,643 |
| One-way message | 7,684 | 8,116 | 7,855 |
| Share | 71,579 | 77,371 | 77,449 |
| Local call | 5,366 | 5,607 | 5,569 |

Times were taken on four cores of a machine whose load was over 100. They can only steer. **Four cores against one have not been measured.**

| A host on two cores, and two neighbours on one each | One worker | Two |
|---|---|---|
| The ramp, thousands of messages a second. The neighbours were nearly full too. The control had one core. | 150 | 168 |
| `micro cores`, millions of calls a second | 1.01; 0.96 | 1.23; 0.87 |
| The same with 2,048 in flight | 0.58; 0.68 | 0.62; 0.77 |
| `micro tenant` | 1.18; 1.14 | 1.05; 1.04 |

The last three controls are the build from before both changes. So the second core is used, but there it gained little. At 60,000 to 80,000 messages a second, a node that might spread used 0.68 to 0.70 cores, and one that could not 0.61 to 0.77.

## What is left

With two workers, the cheapest call took 1.4 to 1.8 times the CPU. A profile of the third row shows these shared lines and waits. None of the cures has been tried.

| Part of the host's time | What | A cure |
|---|---|---|
| About 6% | All objects behind one ticket share a gate row. Each turn writes its count of starting turns, and its count of holders, twice. | A thread keeps its place in a gate from one turn to the next, while they have the same gates. |
| 5% | Sixteen claims share a cache line, so with thousands of busy objects most lines change hands. | Fetch the row ahead with the object, or find room in the object. |
| 4% | Spinning for locks. | Take a link's lock fewer than five times for a message. |

- Threads that are not the node's own, such as tokio's, all send through the first worker.
- An idle object's method does not yet run straight from the datagram.

## OCapN's senders

The vat used to hold a party's whole state, and `judge` its rules for refusals and unsent replies. It now asks the trait `relay::Party`, whose one question at delivery mirrors the endpoint's `clear`.
The rules are in `grano-ocapn`. A message still has a word for its party's slip, and `Screen` and `Passage` are still in the vat.

## What a second look found

Two aborts, both found by reading, and then staged and seen on real nodes.

| Abort | Cure |
|---|---|
| A thread's worker number is not tied to a node. A further worker of one node sent to a local object of another in the same process, and claimed it for a worker that was not there. | A claim takes the number of the worker whose lock the thread would take. |
| A worker joined after a peer's last reference had gone, and before its `Drop` listed the workers. It had no row for the peer, and was told to forget it. | It makes the row then. |

Load with restless workers broke no rule of order, authority, lifetimes, revocation or saves. That includes a build with debug assertions, which slept at random before
each lock, errand and piece of mail, and over 300 stops under floods. On real nodes the second abort was provoked with those sleeps.

The short audit with restless workers, on four cores of a loaded machine:

| Build | Runs | Seconds short of cores | Outcome |
|---|---|---|---|
| Optimised | 2 | 79; 128 | Clean. Further workers ran 46% and 41% of the turns. |
| Unoptimised | 2 | 337; 377 | A hand-back was put off, so a node was not ready in 60 s. |
| Unoptimised and not restless, two at once | 2 | 356; unknown | One failed in the same way, and the other did not end in 140 s. Alone, it passed twice. |

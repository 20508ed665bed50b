# What the simulator drives, and what it found

## The problem

A core that holds only tables would leave promises, inboxes, gates and the release on drop to the threaded layer, and the simulator would need a second copy of them. Most of the known races cross that line.

## Options

1. A core of plain tables, generic over handles, with a runtime above it.
2. The whole runtime in the core, behind `Arc` and locks, with the clock, randomness and wake-ups injected.

The second was built. The simulator holds real references and drops them, and one seed takes about 4 ms, real signatures included. What it cannot see is a race between threads, since it has only one.

## What it found

The core passed its first thousand seeds as written, so the finds were rare ones.

| Seed | Found | Fix |
|---|---|---|
| 1,471 | A reference passed home just as its own session broke came back as *refused*, as if forged. | It is honoured while the export lingers, like a certificate. |
| 4,951 | A hostile certificate with no hints opened a link to an honest node. An honest call joined that link just before its deadline, and failed. | A new hint gets its own deadline. The first echo now replaces the deadline instead of extending it, or this would have been a grace period. |
| 44,601 | A hello met such a link in the moment that it lapsed. The refusal failed the dialler's calls. | A link that has never shaken hands dials again. |
| 24,294 | A node that announced a long lease delayed the freeing of its exports until the fence. | Exports go when their lingering ends, fenced or not. |
| 250,214 | **Wrong order.** A call waited for credit while carrying a promise. The promise resolved, and its parked messages joined the queue behind that call. The host then got the reference before those messages. | Such a reference carries a barrier. |

After the last fix, seeds 250,000 to 1,249,999 ran clean: 209 million deliveries, 20 million errors and 60 million frees judged. Seed numbers hold for the commit on which they were found.

Three reports were the shadow's mistakes. It demanded that nothing fails in a run with no faults, but a certificate can rightly expire behind a write that waits for credit, or for a ledger's lease, and an inbox with more than 64 old messages rightly refuses calls.
The first and last are excused only in a run where that cause was present. An excuse for the lease proved too broad in review, and unnecessary: it is gone.

Two faults were found by other means, which says what random seeds lack. Exports of a broken session lingered twice if their link broke later; the shadow demands freeing only
after healing, so it missed that. And a promise passed within a node stayed in its giver's session, which broke no rule that the shadow knows.

## Taking rules out

All 20 rules were caught the first time, 19 of them within 150 seeds. Resending declined messages in order took 1,257, because it needs a message that was piped and a later one that was parked.

With the narrower excuses, seed 2,738,979 showed a host telling its senders that it was behind when its messages were late but few. It now also needs more than 64 of them queued.

The outside check found one more that the shadow allows: messages that waited for a ledger's lease kept their session's credit, so calls on ungated references behind them were refused. They now give it back as they are set aside.

## Thousands of nodes

Every step visited every node, and every node scanned every connection and handle. Those are now indexed by node, and a large world moves in steps of 5 ms. A queue of wake-ups was not built, because it would have changed what the small seeds do. As it is, 20,000 of them make 4,194,753 deliveries against 4,194,728 before, and all 20 rules are still caught.

The shadow excuses most failures once any node has had a fault, which in a large world is always. So a large run begins with 20 s that have none. Four seeds of 2,000 nodes and one of 5,000 kept every promise. On one thread of a busy machine a seed took 174 s and 582 MiB, and 772 s and 1.4 GiB.

All of the above was protocol 1. [simulator-protocol-2.md](simulator-protocol-2.md) goes on from there.

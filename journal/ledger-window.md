# A window of writes

## The problem

The manual advises keepers in other regions. With them 40 ms away a node saved 2.2 MB a second, and a wiped keeper took 36 s for 100 MB.
Four layers each waited for an answer before going on: a leadership's entries, the appends to one follower, the parts of one request, and a snapshot's pieces.
The roof is the path and the disk, and 25 MB/s needs only 1 MB in flight.

## Entries

One entry at a time was also what kept writes in order. After an election it was proposed again, and a repeat of the last write does no harm. With several, a repeat takes the records back in time.
And openraft refuses a write while its own lease has lapsed, so it can hold the first, refuse the second and take the third.

| Option | Verdict |
|---|---|
| Larger entries, one at a time. | A small save still waits for two round trips. |
| End the leadership when a proposal is in doubt. | An outage of 4 s would break every reference. |
| After an election, read the log to see what has survived. | It misses the refusal, and a snapshot may have replaced that log. |
| **Number the writes, and apply only the next.** | Chosen. It is three lines of the state machine, and the proposer can then repeat everything. |

An entry costs the three members about 500,000 instructions, so small writes must still share one. An entry that is not full waits for the commit of the one before, but 4 ms at most.
Near keepers therefore see no change, and far ones at most 250 small entries a second.

## Appends and parts

The transport may reorder, and does: large messages go to another object, so that heartbeats pass them. Raft takes an early append for a conflict, and starts probing.
So an append says whether its predecessor was unanswered, and the follower then holds it until its log has that. The wait comes before every check, so for safety it is only a slower network.

The rule that sized one part now sizes the window: what adds 0.25 s to a round trip. Below 256 KiB that is still one part at a time, so slow paths behave as they did.
The cost is that a path which slows suddenly can have 4 MiB on it, where it had 256 KiB.

A snapshot's pieces are puts into a fresh generation, so they need no order. The receiver checks at the last that it has them all. A count would not do, since a late copy of the first piece can reopen a transfer after a restart.

## Results

Three nodes, a client and three relays in Python shared four cores of a loaded machine, without link-time optimisation. The client is 40 ms away too. These are single runs.

| Keepers 40 ms away | Before | After |
|---|---|---|
| Saves of 500 kB, four at a time, MB/s | 2.2 | 11 |
| Eight; sixteen at a time | | 23; 29 |
| A bystander's median save beside those, with a floor of 80 ms | | 144; 226 ms |
| Small saves a second, 8,192 at a time; their median | 15,200; 506 ms | 45,800; 165 ms |
| The same, 1,024 at a time | 5,200; 187 ms | 7,300; 135 ms |
| A wiped keeper gets 100 MB | 36 s | 4.3 s |

Four saves at a time cannot reach 25 MB/s, since each takes the client's round trip too. In the simulation, where work takes no time, a small write beside 25 MB/s commits within 80 ms on a path of 40 to 50.
On real cores it also waits for the encoding and applying of the writes ahead of it.

## Wrong guesses

- The second keeper stepped in when the *newest* write was late. Under a window there is always a newer one, so it now goes by the oldest that is not committed.
- A write was proposed again at any change of openraft's server metrics, which include the members. So adding keepers sent a large write three times. Only a change of vote or role counts now.
- A seed no longer replayed: two followers' tasks, which tokio wakes in a random order, could now change the favourite at the same instant. It now changes when an answer arrives.
- My first counterexample for the numbers cut the home off across an election. It passed without them, since the repeats were applied in one step. The refused write shows the gap.
- A window that no answer had matched for a second fell to 8 KiB, so a steady flow below its peak stalled for a round trip. It now falls to what the latest answer showed.

## A second reading

Another model reviewed the window and the heartbeats' turns, and ran 600 seeds of each of the five random simulations. The window had no fault. Two others showed.

- **A replaced keeper kept its turn at heartbeats,** because its last answer was the oldest. The home was then silent for a second, and an outage of 4 s after that looks like its death.
  `sim/heartbeats.rs` now bounds the silence itself at 0.6 s, through rare writes and a replacement.
- **An empty keeper could stay in a dead history for ever.** Mending the first fault shifted seed 2 of the disasters onto this older one. A former keeper was forced, and an empty one joined its history before any record came.
  The home was then forced too. The empty keeper's vouching kept both histories in dispute, so it waited, and its status said only that it was catching up.
  It now leaves a history of which it has no record, once all who hold that have stopped and the home leads another. That is as safe as wiping it.

A third showed only once it had landed: the test of a small write beside 25 MB/s failed 16 runs of 40. Two followers' tasks drew their transfers' numbers from one generator, in an order that no seed decides, so each path now counts its own.
And the test gave a single write 80 ms, where one with no load takes 60 to 90. It now bounds the mean of twenty, by that and by their mean with no load, and demands an exact replay.

## A second try lost its place

With real processes 40 ms apart, a node that was killed under saving load took 23 to 48 s to be ready. That looked like a lack of CPU. But in the simulation, a keeper that was down for 0.1 s beside 5 MB/s had applied nothing new 20 s later.
A large message that fails is sent again in small parts, but its request had already given up its turn. Later appends took the window, which a failure cuts to 8 KiB, and the follower held each for the first until it timed out.
Room now goes to the earliest request that has anything to send. Failing the request instead would be shorter, but a member with a small memory budget could then have its snapshot begun again for ever.

## What the window costs (8.20)

With keepers 140 ms away, a home was cut off for 4 s during a save of 4 MiB. It then renewed no lease for 6 s more, gave its leadership up, and began another. That happened in five cuts of eight, and in none of five before the window. No keeper served.

Two guesses were wrong. One was that the write, proposed again after the election, delayed the winner's first entry: holding it back changed nothing (`fb88a22d`). The other was that heartbeats waited
behind megabytes while the transport started slowly. Counting bytes on the path showed that it had caught up after 1.25 s, and that the whole save then crossed once more, at 1 MB/s.
The simulation had missed it because its paths had no limit. At 4 Mbit/s it showed three causes, one behind the other.

| Cause | Fix | With it |
|---|---|---|
| The old term's request was sent to its end, and the new term's first entry waited behind it. | A request ends with its term. | Real processes kept the ledger in six cuts of six, against one of three. |
| A home that wins with the write still in its log must copy that before an entry of its term commits, and only that renewed the lease. This is older than the window. | Every member's word that its log has no other beginning also renews it. A majority's would not do, since a keeper that was cut off could still commit its own. | No leadership ran out. |
| A heartbeat from the outage timed out 8 s later and reset the pace, which then took its own queue for the path. The window grew until a keeper took over. | That failure is ignored once a later message has been answered. | 48 seeds of 48. |

The save still takes about 7 s after such an outage, since the window stays at one part of 256 KiB for every two round trips.

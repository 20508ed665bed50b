# Order belongs to a lane, and is said in batch numbers

## The problem

Protocol 1 was one ordered log for each link. Everything in it leaned on that: releases, breaks, names, barriers. It is also why
one lost packet stalled every tenant, and why a datagram transport could not be put under it. Protocol 2 had to let packets
arrive in any order while one sender's messages to one object (a *lane*) keep theirs.

## Options

Only the last was built. The others were dropped on paper, so there are no measurements of them.

| | What a message says | State for each export | Why not |
|---|---|---|---|
| A count for each import | its place on that import | a counter on both sides | The count restarts when a row is released and comes again, and two exports of one object have no common order. |
| A number for each frame, naming its predecessor (the starting design) | the previous frame's number | the last number, on both sides | 16 bytes for each reference, a read of the import row (a cache miss) for each send, and acknowledgements and hashes for each frame. |
| **A number for each batch** | the batch that holds its predecessor, or nothing if that is acknowledged or the same batch | none | |

If the predecessor's batch has arrived, the predecessor is either queued or parked in the same lane. So the receiver needs only the set of batches that have
arrived, and a list for each lane that is blocked just now. The sender needs a map from lane to batch that holds only unacknowledged messages, and so stays in the cache. It is keyed by
object, not by export, which makes "write through one handle, share an equal one" right with no further work.

## What followed

- **One rule for everything else.** The design had the sender wait for acknowledgements before a Release or a Finish, the receiver wait before a Break, and a new session wait for Broken.
  Each batch now has a second section of *ordered* frames, which take effect after every earlier batch. All of those go there, and nobody waits at the sender.
- **No stubs.** A gap in the numbers means nothing, so a cancelled message that has not left simply never does.
- **A barrier cannot name a batch that does not exist.** A reference whose giver still has messages waiting for credit is passed as a promise, and resolved when they have been written.
- **Names are repeated** in each batch that uses them until one is acknowledged, so every batch can be read alone.
- **Credit.** Counting for each lane would cost a row and a frame for nearly every message, since most lanes carry one. So the window is the session's, and the host moves a message out of it
  when its object is busy. Only busy lanes have rows.

## Wrong guesses

- I gave calls one counter for the whole node, to keep two waits from each being behind the other. That shows any peer how busy the node is. A `Confirm` frame removed the need: an identity is
  confirmed without waiting for the barrier. In going back to a counter for each link I left one comparison between numbers of different links, and a share overtook a large write. A reading of the code, the simulator and the outside check each found it.
- I thought that a refusal could be given on arrival. It leaves nothing in the lane, so the message after it passed a lost one before it. A refusal now waits for its predecessor, with the rest of its batch.
- I thought that hashing what an acknowledgement covers was enough against a copied process. It tells only the sender, and later. Each batch now also carries the hash of those before it.
  A batch that comes *early* is still read before that can be checked.

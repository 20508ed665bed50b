# Streams and logs

**The problem.** Live updates needed a listener or a long poll, written by hand. The stock document's feed had 272 lines, with three pools of room, a doubling patience and a limit of 10,000 subscribers.
It had needed fixes for a starved subscriber, a revoked one who went on hearing, and a deaf one. A subscriber could not resume, and learned of a break only if she watched for it.

## What a stream is

| Option | Verdict |
|---|---|
| Frames of their own, with credit | Gates, breaks, hand-offs, budgets and OCapN would each need a second form. Not built. |
| The host pushes to a listener | That is the feed. Only the host's guesses bound what it has queued, and silence looks like no news. |
| An object with one method, `next` | Chosen. A batch is a reply, so the gate is checked for each, and the node's brake on replies bounds memory. A break fails the call that waits. |

One call is under way at a time, so a stream carries 1 MiB for each round trip: 50 MB/s at 20 ms. Several calls at once would need numbered batches, since replies keep no order. Files will need that.
The first item takes two round trips, because a result that is a stream cannot be piped on.

The object is made only when the stream is sent, and takes the gates of the call that sends it. A first-contact ticket adds none by itself, and a saved object's own gate comes along, so its streams break when it moves.
That missed a facet which awaits its target's stream and returns it: the object existed by then, and its reader went on hearing after her first-contact ticket was revoked. It now gains the gate too, or is relayed if another node hosts it.

A call that is revoked while it waits gets `Failed`. So the reader asks once more after any failure: a gate then says `Revoked`, and a source repeats its own error.

`next` at first took no argument. An upload that failed and was sent again gave its second reader 83,616 of 100,000 items, and then a clean end.
Refusing to send a stream twice would have stopped the retry of a call that never left, and missed copies on other nodes. So a reader says how many items she has had, and the source compares.

## How a reader gets at a log

| Option | Verdict |
|---|---|
| Each batch is a call of the object | 100,000 turns for each line, ahead of the next writer. Not built. |
| Readers read the ledger | Rows are keyed by hash, and an unsaved object has none. Not built. |
| Readers share the items, up to a mark | Chosen. It takes a pointer for each item, once the log has been followed. |

The mark must move only after the commit. A hook in the save would have passed through four layers, and left unsaved objects out. The log instead sends itself a reply, which a saved object holds back like any other, and fails after a panic.

A log has a table's shape, so the document's stored lines needed no migration. That leaves no place for the count of an emptied log, so the last item is never forgotten.

## Results

Peaks of an unoptimised node on a loaded machine. The feed's are from [its entry](stock-fan-out.md), so they are of an older build.

| Case | Feed | Streams |
|---|---|---|
| Eight stalled readers, 55 MB of lines | 320 MB | 204 MB |
| 1 MB for many readers, with the network stopped for 3 s | 298 MB for 10,000 | 356 MB for 1,500 |

So the second case got worse: its bound is now the tenant's share of the memory budget, and no longer 64 MiB. A reader who keeps up also costs two messages for each line, where a notice was one. One who is behind costs far fewer.
With `GRANO_READERS=100000`, each of 99,999 readers heard five lines while one read nothing, and that one then heard all five.

`subscribe` was not kept as a wrapper. Each subscriber's task would hold its own copy of a line outside the budget, and bounding that is the old feed again.

Taking out any of these fails a test: the wait for the commit, the cancelling of a dropped reader's call, and asking again after a refusal. The heist finds a source that is given outright.

# Revoking a share ends the sharing

Forwarders have since been replaced: see [held-gates.md](held-gates.md).

## The problem

Revoking closed one reference and its copies. With the obvious code, three things outlived it: a document that a folder had returned, a ticket
that an editor had minted for someone else, and a subscriber's listener. The stock objects avoided this with a private helper that copied the
running call's gates onto a reference, and which failed for any object on another node. The docs had a warning.

## What crosses, and how

The rules are in [concepts.md](../docs/sharing.md#revoking). These choices were made by argument, and only the chosen side was built.

| Question | Chosen | Not chosen |
|---|---|---|
| Another node's object | A forwarder on the granter's peer. | A dependent gate at its host. That host may not hear of a revocation which a keeper acknowledges. |
| A reference that is passed in | A guard that only its holder checks. | A real gate. Every share in the main job arrives through a desk, and would then depend on each desk that it had passed. |
| Where the gates of a result live | On the responder, so a late answer from any thread crosses too. | In the running context, which a saved object's held reply has left by the time that it is sent. |
| Giving outright | A mark that holds only in the call that made it. | A lasting mark. A gift that was kept outright would then escape every later share. |
| `Revoked` through a facet | Passed on if the method sent just one message. | Always. A method that moved money and was then refused would seem not to have run. |

## Sets of gates

A reference had a list of gates, and each message entered and checked every one. Now a set is one counted row: a gate added to a smaller set, with the
closed flag, the earliest expiry and the lease summed up. Closing walks the rows below the gate, and never the references.

Keeping each set sorted, which was not built, would make equal sets one row. But adding an old gate to a chain of 100 then rebuilds 100 rows, for every saved object fetched through it. So the smaller
set is appended to the larger, and two orders of one set are merely two exports. Grants keep their order, so that `grano::grant()` is the last one passed.

## What it costs

Instructions for one operation on both nodes of the in-memory network, by cachegrind, in the `quick` profile:

| | Call | Create | Share and use |
|---|---|---|---|
| Before, no gate | 12,834 | 24,100 | 94,697 |
| After, no gate | 12,762 | 24,398 | 95,139 |
| Before, through a gate | 12,924 | 24,284 | 95,631 |
| After, through a membrane | 13,239 | 25,656 | 97,862 |

`cargo run --release --example membrane_speed` gave these processor times, in one run of a `quick` build on a busy machine:

| Behind | Call | Create |
|---|---|---|
| No gate | 4.8 µs | 7.1 µs |
| One grant | 4.8 µs | 6.5 µs |
| 100 re-shares | 5.1 µs | 6.7 µs |
| A forwarder | 8.2 µs | 27.6 µs |

Revoking the first of those 101 grants, with a million references behind the last, took 0.5 ms.

Brindlewood ran for 30 s with `desk_membranes` false and true side by side, three times. It took 4.98, 7.34 and 6.08 cores against 5.06, 7.47 and 6.23, which is 2% more, and 6 to 11% more memory.
The machine was oversubscribed, so those runs say nothing about the p99, and half of them were refused work. Those with membranes fared worse in each pair, perhaps because a starved ledger's lease then stops everything.

## What went wrong

- **A write that waited for the lease could be passed.** The mailbox held back only messages that needed a lease too. But the writer may have shared an equal reference with no gate. Now the whole object waits.
- **Guarded messages wait for the lease in one queue for each peer.** The simulator found that a promise's parked messages joined it behind later ones, when the promise resolved. Such a promise now resolves to a place in the queue.
  It also found that the queue outlived its node.
- **A forwarder first put its gates on a neighbour's object**, so that the neighbour's mints would depend on them. The outside check found that `this()` then came back as a second, unequal forwarder. The gates now travel with the responder.
- **Another node's object could mint its way out.** The outside check found it. A forwarder now marks its calls, and such a mint fails unless it is outright.
- **A facet could mint through the object behind it**, which it calls with none of the caller's gates. A call to the same peer now carries them for its mints.
- **A call that had returned a promise failed with `Revoked`**, which says that it did not run. It now succeeds, with a revoked reference.

## What is left

A home that loses its leadership breaks all that is behind its grants, even if it is the next to lead. Only a lapse of the lease within one leadership is waited out.
Forwarders are not cut out of a chain, and like other objects are not charged to the memory budget.

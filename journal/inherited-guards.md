# Every later holder checks a guard

## The problem

Alice passes her listener in through Carol's share G. Carol *guards* it: she checks G before each send. When Carol returned the listener to Bob, the guard became a gate, which the listener's host checks.
That host is Alice. After her revocation a node that ignored the gate went on hearing whatever Bob sent. The expected failure for [6.4](bugs/6.4-revoked-viewer-hears.md) showed it with honest nodes: Bob's one-way message left his node.

## Options

| Option | Why not |
|---|---|
| Refuse such replies | A folder's members could not use what another had added. |
| A forwarder at Carol | It has another identity than its object, and nobody forwards. |
| A full guard at each recipient | Bob could not pass the reference as an argument. His own arguments would go behind G, which changes honest programs. |
| Each recipient only checks G before sending | Chosen. With an honest host the same messages start as before. |

None but the last was built.

## Decisions

**The descriptor names the guard, and not the certificate.** The first plan was a mark in the certificate. But the host has no use for it, and Bob passing the reference on would have needed a crossing that adds nothing.
The descriptor comes from the giver on an authenticated link. Its `note?` became `marks?`, so a plain hand-off has the same bytes as before.

**The check belongs to the handle.** There were three places for it.

| Place | Trouble |
|---|---|
| A wrapper around the reference, like a guard | A dozen places strip wrappers, and each that forgot this one would leak in silence. |
| The import's row | Restoring gives back the original export, which Carol may also hold with no guard. It would have ended too. |
| A field of the handle | A handle would grow from 32 to 40 bytes, which jemalloc rounds to 48, and there are millions. |

So the vat has a table by the handle's address, and a session has a flag that says whether to look. A plain message pays one load of that flag.

**Nothing is piped on such a hand-off.** A piped message would leave before the check. The Hold and the redemption travel side by side, so the first message waits one round trip, also if the gate is held already.
Piping in that case is possible, and was not built.

**An inherited guard ends as a guard does.** If Bob loses Carol for a lease, that is a break, and he hears of it only after his earlier messages have started.
On the sharer's own node a message waits for the ledger's lease. Both reuse the guard's code, through a second handle that has an ordinary guard.

**The note records what was inherited.** This was the hard part. Say Bob keeps the listener in a folder that he shares with Alice, and she takes it out and puts it back.
It is restored, and so sheds his gate. But it has been through her node, which says nothing of G, so it would have outlived both revocations.

| Way | Why not |
|---|---|
| Believe the guards that it comes back with | That is the leak. |
| Seal them, and restore only if they come back | An honest host's node inherits nothing, so its honest move would lose the document. |
| Bob remembers them with his gate | Two nodes could keep each other's gates for ever. |
| The note names them, with hints, under its seal | Chosen. Bob remembers nothing, and holds them again. A note is no longer of fixed size, so it is bounded and charged. |

## What it does not cover

Results of calls on the listener inherit nothing. Alice's program can return a reference outright even on an honest node, so what she hands Bob is her own gift.

## Costs

- One round trip before the first message on a reference that was once guarded.
- `revoke` waits for these holders too, up to a lease for a silent one.
- Such a reference breaks if its holder loses the sharer's node for a lease. Before, only its host had to reach that node.

## Checked

The sharing model now tracks inherited guards, and fails a run in which a holder's own node does not know that one has been revoked. It also holds them to the rule for a ledger's lease.
3,000 seeds pass. With the rule `InheritGuards` taken out seed 32 fails, and so do six of the new tests, while a seventh waits for ever, which it now bounds.

This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# Restoring at one object, and borrowing at the rest

## The problem

An editor who takes a document out of a shared folder and puts it back must not tie it to her own access. So a reference that came back was *restored*: it lost the share's gate.
That was done at any object that counted as "inside" the share, and restoring leaked four times: by a box that a holder echoed, by a ticket that she minted for her box,
by a share of a share, and then by a mounted ticket. In the last, the folder opens a ticket for a public box and returns the box. It comes out with no guard, so it is inside.
Alice puts the document in it, and fetches it bare by the ticket.

Each earlier fix had added a condition. But a move and a theft are the same steps, and differ only in whether the holder can read the destination some other way. No runtime can know that.
The heists missed the last leak because no owner's object in them ever returned a public one.

## Options

| Option | Outcome |
|---|---|
| Another condition on inside: not what came from a ticket | `peer.load` and a plain field get a public box in just as well. Not built. |
| Restore nothing | `put(take())` works until any past mover is revoked, and then fails for everyone. Not built. |
| The same, with a `reclaim` for the owner | It would revive a secret that Alice had left in a public box. Not built. |
| Restore only at the object that handed it out, and guard elsewhere | Safe, but a move between folders passes its tests and loses the document months later. |
| The same, but other objects only borrow it | Chosen. |

The chosen rule needs no argument about who can reach what: the object regains only a reference that it has had. Three rule switches for inside went, and the shared object's own record with them.

## Choices within it

**A borrowing is not a gate.** The first idea was a gate that closes when the call ends. But a guard is checked when a message is dispatched, which can be after the call:
a saved object's messages wait for its save, and one on an unsettled argument waits for that. A method that sent on its argument and returned would have lost the message.
So a borrowing is checked where running code uses the reference: in sending on it, in passing it on, and in asking whether it has failed. It is a warning, and safety rests on the gate alone.

**`while_shared` ends the borrowing for all copies of the argument.** Returning a changed copy would need a second promise for an unsettled argument, with its own order of messages, and `outright` would have had to come first.

**A message names the object that sent it.** A listener may be passed among a peer's objects, so crediting the one that first received it would let that one get another's document back bare.
A piped message that its host declined used to lose the name, so what it carried was borrowed or guarded when it returned. The model of gates found that twice in its first 14,000 seeds, and was first made to allow for it.
That leaked nothing, but an object could lose its own document at a revocation, against the second rule. The name now stays with the copy that is kept for a decline, and the model allows no exception.

**The note did not grow.** Its seal must now tell three cases: this object's, another's of the same share, and neither. Four bytes cover the share and twelve also cover the object and the guard.
A forged or colliding first part can only make an argument borrowed. Naming the object in the clear would have added eight bytes to every such export.

## Other faults

| Fault | Fix |
|---|---|
| A host took a gate off for whoever had an export under the giver's key. Any node can get one, by giving the host a listener that it says the giver hosts there. | The record has the giver's node too. |
| Records were free. A holder crossed the same 64 gates with new notes, so that 300 exports took 2.9 MB and were charged 29 kB. | Each is on the link's tab, and so is every local record that is built on one. |
| While a gate's maker had not been reached, later givers' addresses for it were ignored. | They are learnt, as for a host. |

## Evidence

The heists now have a lobby that returns a public box, a node that poses as the sharer, and a move that must have failed before the revocation. With every rule, seeds 10,000 to 30,000 are clean.
These are the heists that fail, of the first 1,000, with one rule taken out (`GRANO_REMOVE_RULE`, and `simulate --heists --keep-going`):

| Rule | Failures |
|---|---|
| `RestoreToGiverOnly` | 945, of which 28 reached or heard from a secret folder |
| `BorrowForOneCall` | 944 |
| `RestoreGuard` | 143 |
| `UndoForGiverOnly` | 42 |
| `UndoAtGiversNodeOnly` | 26 |

The audit, on real processes, found 598 violations in 30 s without `RestoreToGiverOnly` (`--seeds 1 --calm 30 --storm 0 --rate 15`). Its objects keep whatever they borrow, so it does not check the warning.

## What is left

A move between two peers' folders is still silent, since neither can read the other's record. So is one in a listener's reply, where there is no call to borrow for.
An object's own messages on an argument that has not settled get through after the call has ended, until it settles. They are guarded.

This entry's code is not on main, except for fixes that an entry in `bugs/` carries over. It is in commit 832e36d.

# What a share's method may pass on, and mint

## The problem

Two short programs kept access after a revocation, with default settings. Both are now in `tests/cases`.

- Carol's role stands in front of Dave's document. Alice subscribes through it, and the role passes her listener on. Only Carol
  checked the listener's guard, so Dave went on sending. The role's `share` likewise returned a ticket of Dave's that outlived it.
- A method minted invitations in tasks, so that they would share a write. A task had no call, so its tickets had no parent.

The manual warned of both. The simulator missed the first because its owners took care never to pass on what a caller had brought.

## Arguments

| Option | Why not |
|---|---|
| The guard travels as a gate | The listener's host would check it, and that is Alice. |
| A forwarder at Carol | Its messages start at Dave after her revocation has returned, and it has another identity. See [held-gates.md](held-gates.md). |
| The call fails | Chosen. The error names `outright` and first-contact tickets. |

A reference may still go to its own host, who could reach it anyway. A host is a node and a peer key, since any node can claim any key.
The OCapN bridge hosts all foreign objects, and a first version let one foreign peer's listener go to another as if it were going home. So a reference goes home as an echo,
on which a bridge puts the guard's gates, and which any other host takes as it is. The bridge also no longer hands a guarded object off.

The check is in `vat/passing.rs`, and runs as a message is dispatched. Promises were the hard part.

| What is still a promise | What happens |
|---|---|
| A hand-off, as argument or target | It is judged at once by the host that it names. Most arguments of the main job are these, and a late verdict would let the call succeed with a broken argument. |
| The target, and an argument is guarded | The message is not piped. It waits a round trip, and can then still fail. |
| An argument that could settle on a guarded reference | It is replaced by a copy, which breaks if it must. |
| An argument that cannot: a hand-off, an imported promise, or a direct call's result from another node | Nothing. |

Judging an exported promise in the protocol would need no copy. But one export serves replies and arguments alike, and neighbours would need a second mechanism. That was not built.
Refusing to pipe every message with a promise in it was simpler, but cost ordinary programs a round trip.

A one-way message whose sender has been told that it is queued is never dropped for an argument, since that would be a silent gap. It arrives with that argument broken.

## Mints

A task could inherit its call's grant. But a worker that Alice's call happened to start would later mint for Bob, and his ticket would end with her access.
Sending the gates with a call would not help, since no other ledger can keep a parent that is in Carol's. So such a mint fails unless it is outright.

That takes one bit. It is on each message, on each task that `Peer::spawn` starts, and on the handle from `Peer::current()`, which is all that a tokio task has.
Inside a method the call's own bit counts and the handle's does not, so an object may keep a handle that it was made with.
A restore function runs unmarked, whichever call first needed the object.

The node cannot see into a tokio task or a channel. Work that gets there with a handle from elsewhere is the peer's own, as are that task's calls.

## What the heists catch

Their owners now forward subscriptions and mints, and mint in tasks. Of heists 0 to 999, none fails with every rule in place.

| Rule taken out | Heists that fail |
|---|---|
| `KeepGuardedArguments` | 41 |
| `KeepGuardedResolutions` | 21 |
| `FlagSharedCalls` | 82 |
| `FlagSharedTasks` | 592 |

The second was caught by none of 300 until the owners also passed promises of their own.

## Revoking writes first

`revoke` closed the gate, waited for the nodes that held it, and only then wrote. With a silent holder that left 10 s in which a ticket said `Refused`, and a restart brought it back.
Now the write is queued before the gate closes, and an open that finds a closed gate waits for that write before it refuses. Three things had rested on the old order.

- A repeat finds no record. It waits on the gate and its ancestors, and closes nothing, since an id is public.
- `delete` finds no record of a grant that is being revoked. It waits for the revocations under way on its object.
- After a restart, both wait out the last leadership's held gates.

Closing only after the commit would also keep `Revoked` from a holder until it is final. But with its keepers away and takeovers off, a home would then go on serving the grant.

A deletion now saves a record that its facets' grants are yet to be revoked. Each leadership takes those up at once, and again each minute while a facet's restore function fails.

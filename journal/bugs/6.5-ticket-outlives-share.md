# 6.5: a ticket that was minted in a task, or behind a one-way send, outlived the share

**Found by** a model writing programs as a user would, and another testing the library.

**How it showed.** A shared method minted invitations in tasks, or had its document mint one by a one-way message. The tickets had no parent, and wrote after the revocation.

**Cause.** A mint learnt its parents from the running call. A task has none, and they travelled only with a call's responder, within one peer.

**Fix.** Tasks and messages carry one bit that says that they work for a shared call. A mint there fails with `Invalid` unless it is outright. [passing-on.md](../passing-on.md) says why they do not inherit the grant.

A plain tokio task gets the bit with its `Peer`, if the shared call cloned that handle or took it from `Peer::current()`.

**What is left, and why no fix is possible.** A worker that was started earlier, with a handle of its own, can be asked through a channel or shared memory.
What it then does is the same, step for step, whether the request came from a shared method or from the owner's timer. So the node must refuse both mints or neither, and
refusing both forbids the README's first example. The same holds for the calls of a tokio task, and for a `Peer` in an `Arc`: stable tokio has no hook that says who spawned a task.
Giving shared methods a tokio runtime of their own would show that, but not the channel, and would take them off the program's clock and threads.

**Cost.** The bit is on the wire, so this is protocol 4, and the upgrade cannot roll. Programs that mint in such places must mint in the method, or outright. So must a worker that a shared call starts with a clone of the handle.

**Tests.** `crates/grano/tests/cases/spawned_mint.rs`, and `a_method_that_a_shared_call_reaches` and `a_task_of_a_shared_call` in `tests/sharing/passing_on.rs`.

## 0.4.0: the mint says it

"No fix is possible" above was wrong. It assumed that a mint must have a default, and asked how the node could guess it. The node cannot, but the program knows.

| Option | Verdict |
|---|---|
| More marks: on handles in an `Arc`, on a runtime for shared methods | Each closes one route, and a channel stays open. This was the second patch in one place. |
| Default to outright only outside any call | That is the leak: a worker is outside any call. |
| Fail at run time unless the mint has said which | The same change for users, found later. |
| A type state: `.under(&access)` or `.outright()` | Chosen. No default is left, and tasks can now mint for a share, which they could not. |

It changed about 300 mints in this tree, of which about 35 are in methods. The mark on `Peer` handles is gone. The bit on messages stays, so that `access()` fails
in a method whose share is unknown there, instead of giving an access that never ends.

`Mint` was an `IntoFuture`. With a bound on that impl, rustc 1.95 says only "is not a future" and advises removing the `.await`, since the blanket impl is a second candidate.
As a `Future` it shows our message, which names both cures.

What remains is no leak of a default: a tokio task that *calls* a minting method makes a call of the peer's own, and the ticket that it gets is a gift, like any existing ticket.

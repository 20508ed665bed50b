# 6.5: a ticket that was minted in a task, or behind a one-way send, outlived the share

**Found by** a model writing programs as a user would, and another testing the library.

**How it showed.** A shared method minted invitations in tasks, or had its document mint one by a one-way message. The tickets had no parent, and wrote after the revocation.

**Cause.** A mint learnt its parents from the running call. A task has none, and they travelled only with a call's responder, within one peer.

**Fix.** Tasks and messages carry one bit that says that they work for a shared call. A mint there fails with `Invalid` unless it is outright. [passing-on.md](passing-on.md) says why they do not inherit the grant.

A plain tokio task gets the bit with its `Peer`, if the shared call cloned that handle or took it from `Peer::current()`.

**What is left, and why no fix is possible.** A worker that was started earlier, with a handle of its own, can be asked through a channel or shared memory.
What it then does is the same, step for step, whether the request came from a shared method or from the owner's timer. So the node must refuse both mints or neither, and
refusing both forbids the README's first example. The same holds for the calls of a tokio task, and for a `Peer` in an `Arc`: stable tokio has no hook that says who spawned a task.
Giving shared methods a tokio runtime of their own would show that, but not the channel, and would take them off the program's clock and threads.

**Cost.** The bit is on the wire, so this is protocol 4, and the upgrade cannot roll. Programs that mint in such places must mint in the method, or outright. So must a worker that a shared call starts with a clone of the handle.

**Tests.** `crates/grano/tests/cases/spawned_mint.rs`, and `a_method_that_a_shared_call_reaches` and `a_task_of_a_shared_call` in `tests/sharing/passing_on.rs`.

# 6.5: a ticket that was minted in a task, or behind a one-way send, outlived the share

**Found by** a model writing programs as a user would, and another testing the library.

**How it showed.** A shared method minted invitations in tasks, or had its document mint one by a one-way message. The tickets had no parent, and wrote after the revocation.

**Cause.** A mint learnt its parents from the running call. A task has none, and they travelled only with a call's responder, within one peer.

**Fix.** Tasks and messages carry one bit that says that they work for a shared call. A mint there fails with `Invalid` unless it is outright. [passing-on.md](passing-on.md) says why they do not inherit the grant.

The node cannot see work that reaches a plain tokio task without the handle from `Peer::current()`, nor that task's calls.

**Cost.** The bit is on the wire, so this is protocol 4, and the upgrade cannot roll. Programs that mint in such places must mint in the method, or outright.

**Tests.** `crates/grano/tests/cases/spawned_mint.rs`, and `a_method_that_a_shared_call_reaches` and `a_task_of_a_shared_call` in `tests/sharing/passing_on.rs`.

# 4.61: a move refuses bystanders' one-way messages

**Found by** a model checking clients' records against the promises.

**How it showed.** During moves and hand-backs, uninvolved tenants' one-way messages failed as `Overloaded`, even on a promise through which a call had been answered. The audit showed it too.

**Cause.** A promise may yet lead to the tenant that moves. So a move waits until the node has no message on any promise, and after 3 s without such a lull it refuses new ones.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/move_refuses_bystander.rs`.

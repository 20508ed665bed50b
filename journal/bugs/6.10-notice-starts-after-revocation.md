# 6.10: a message that was sent to a listener before a revocation started after it

**Found by** a model that checked a record of clients' requests, in almost every run.

**How it showed.** A host sent a notice to Alice's listener, and then revoked her share. The notice waited at her busy listener, and started after `revoke` had returned.

**Cause.** A listener is guarded: the host checked the gate as it sent, and never again.

**Fix.** A notice carries a number for its guard. The revocation asks each node that has lately had any, and waits until they have started. After a quarter of a lease it has them dropped instead.
Notices to a neighbour are treated alike, and one that leaves a promise passes its guard again.

| Option | Result |
|---|---|
| The listener's node holds the gate | Built, and undone. 9 of 138 sharing tests failed, since her node took the gate for a share. A gate also closes at a move, which would drop notices that must arrive. |
| Only wait | She could put the revocation off for ever. |
| Only drop | A program that says goodbye and then revokes would lose its goodbye. |
| Wait, and then break the session | That needs no new frame, but breaks her other references. |

**Cost.** Two frames, and a byte in each Call. Each notice takes a lock, and a guard that has had one takes a task and a round trip. A revocation within 10 s of a notice takes a round trip, 2.5 s if the listener is busy, or a lease if its node is silent.

**Still open.** Only the node that sent a notice knows of it. So a revocation at the next home, after a move or a takeover, does not wait for it.

**Tests.** `crates/grano/tests/sharing/notices.rs`.

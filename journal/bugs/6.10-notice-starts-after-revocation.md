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

## At the next home

Only the node that sent a notice knows of it. So until 0.6.0 a revocation after a move, a takeover or a crash did not wait for it.

**Fix.** Notices count as loans of their ledger, which its next leader already knows how to outlast. When the term ends, their keeper asks the listener's node at once. If all have started within 0.5 s, the next home waits for nothing.
Otherwise it acknowledges no revocation for 18.4 s, and the old node lets them start for 6 s and then breaks that session. It does the same after 8 s without its lease.
For a crash, the ledger has a mark, which is written before a term's first notice.

| Option | Verdict |
|---|---|
| The move waits for them | A busy listener could keep a tenant from ever moving. Not built. |
| Drop them at the cut | It loses those that would have started a moment later. Not built. |
| Recall them, as a revocation does | The listener would have a gap and no break, and a call would say `Revoked` though nobody was. Not built. |
| Always wait 18.4 s after an unplanned end | It needs no mark, but slows every ledger that has no listeners. Not built. |
| Use the mark for lent gates | That mark also holds facets' forwards for 18.4 s after a takeover, and nearly every ledger has notices. Not built. |
| Hold the first notice until the mark is written | Built (1724b9b4), and undone. A method's reply then passed its notice, which failed `without_takeover_a_home_outlasts_its_keepers_but_holds_its_output`. A home without its keepers could also send no notice. [6.70](6.70-notices-that-no-mark-covers.md) brought it back without those faults. |

**Cost.** One ledger write at a term's first notice. A listener that stays busy for 6 s after a move loses its notices, with a break. One that is busy or silent for 0.5 s at a move costs the new home 18.4 s of revocations and of forwards to other ledgers.
After a crash of a ledger that had sent any notice, revocations wait 18.4 s.

**What is left** is [6.70](6.70-notices-that-no-mark-covers.md).

**Tests.** `sharing/notices.rs` and `durable/notices.rs`, in `crates/grano/tests`.

**Seen failing.** With the mark ignored, and notices neither counted as loans nor cut off, the tests of a move, a hand-over and a takeover all fail: the notice starts after the revocation.
The test of a hand-over had lost two assertions while it ran in real time, and has them again.

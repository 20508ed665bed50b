# 6.10: a message that was sent to a listener before a revocation starts after it

**Open.** Found by a model that checked a record of clients' requests, in almost every run.

**How it shows.** A host sends a notice to Alice's listener, and then revokes her share. The notice waits at her busy listener, and starts after `revoke` has returned. It tells nothing of what happened after the revocation.

**Cause.** A listener is guarded: the host checks the gate as it sends, and not where the method starts.

**Why no fix holds.** The listener is the revoked holder's own, and her node has the bytes. If `revoke` waited for the notices to start, she could put it off for ever.

**What was tried for honest nodes.** A listener was sent out through the share as it came in, so that its own node held the gate. The late notice then never started. But:

- A revocation with one silent subscriber took 9.4 s, where it had taken none.
- 9 of the 138 sharing tests failed, all of them with documents that are sent to a listener or come back from one. Her node takes the gate for a share of its own.
- A gate also closes when its ledger moves, with no revocation. By reading, that would drop notices which must arrive.

The second needs a new kind of gate on the wire, and the third trades a late notice for a lost one. So it was not kept, and the README's promise now says what holds.

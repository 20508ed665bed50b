# 6.10: a message that was sent to a listener before a revocation starts after it

**Open.** Found by a model that checked a record of clients' requests, in almost every run.

**How it shows.** A host sends a notice to Alice's listener, and then revokes her share. The notice waits at her busy listener, and starts after `revoke` has returned. It tells nothing of what happened after the revocation.

**Cause.** A listener is guarded: the host checks the gate as it sends, and not where the method starts.

**Options.** None has been built.

| Option | Trouble |
|---|---|
| `revoke` waits until the notices have started | Alice can put that off for ever, and with it her own revocation. |
| The guard travels as a gate that Alice's node holds | It binds only an honest node, since Alice has the bytes already. Each listener would cost a hold, and each revocation would wait up to a lease for a subscriber who has gone silent. |

So no fix holds against the revoked holder. The second would keep the promise among honest nodes, and is the one to try.

# The host checks the sharer's gate

This replaces the forwarders of [membranes.md](membranes.md).

## The problem

Carol shares a folder, and Dave's document is in it. At `b168c65` Alice got a forwarder on Carol's node, so the gate was checked when a message left Carol, and not when it started at Dave.
1,000 queued writes all ran after the revocation. Under faults, 15,619 of 52,406 forwarded messages in flight started after an acknowledged one, up to 22 s late.
A forwarder was also another object. It had its own identity, hid the caller, ignored `ready()`, and took memory that nobody was charged for.

## Options

| Option | Result |
|---|---|
| Forwarders (`b168c65`) | Wrong, as above. A call took 1.8 times the CPU of a direct one. |
| Forwarders that wait for their messages in flight before `revoke` returns | Not built. A busy document would hold up the revocation for as long as its queue, and identity stays wrong. |
| Dave asks Carol about each message | Not built. It adds a round trip to every call. |
| **Dave holds Carol's gate for a term, which their link's echoes renew** | Built. Calls go straight to Dave, and `revoke` waits for his answer or for the term. |

The objection in membranes.md was that Dave may not hear of a revocation which a keeper acknowledges. So a home stops renewing 8 s after its ledger's lease lapses, and a successor waits that out before it acknowledges anything.
Making every takeover wait 18.4 s would punish ledgers that lend nothing. A home therefore commits a mark before its first loan, and only a successor that finds the mark waits.

A gate has no lease frames of its own. One flag in a batch's header says that its echo renews all of a link's gates, so a million shares cost an idle link nothing.

## Choices inside it

| Question | Chosen | Why not the other |
|---|---|---|
| When does Carol ask Dave to add the gate? | Never. Her certificate names it, and Dave asks her when Alice redeems. | Asking first adds a round trip to every listing, even for documents that nobody opens. |
| What is a lapse? | A break. | `Revoked` would be untrue, and a holder would give up a good ticket. |
| How does Carol recognise a document that comes back? | By a sealed note that Dave keeps with the export. | A table at Carol grows with all that she ever listed, and she cannot know when to drop a row. |
| An expiry, on two clocks | Dave refuses a little early. | Holding messages until Carol confirms would let any holder stall Dave's object, with a gate of his own that he never confirms. |
| A late reply | It is judged when it is made. | Judging every reply costs each call a second check, and a revocation already waits for methods that are starting. |

## What went wrong

Each of these was found after the first version passed the seven reported cases.

| Fault | Found by | Fix |
|---|---|---|
| A Close only spawned a task, while its batch renewed the term at once. A node that was behind could start a method after the revocation. | Reading | The gate shuts in the step that reads the Close. |
| A Hold in an early batch began a term that no echo covered, so the link's fence could come first. | Reading | The maker also waits out its last Hold. |
| A responder that was handed to another call crossed a closed gate unjudged. | Reading | The exit judges whoever uses it. |
| A holder minted a ticket for his own box under the share, and moved documents there without their gates. | The simulator's search for heists | What is behind one membrane is inside another only if they have no gate in common. |
| Anyone who knew a gate's name could put it on an object, and `grant()` then named Alice. | Reading | A named gate is added through a stand-in, which `grant()` skips. |
| Holds were charged to the maker, so a stranger could use up Carol's share by naming gates that she never made. | Reading | The giver pays until the maker answers, and for each row that his crossing makes. |
| A guard's break was told before its last messages had started. | The outside check | It is told behind a call that names no method, or behind the session's break. |
| A move lost its document if the revocation came while `take`'s result was unsettled. | The outside check | A gift or an argument settles first, on a revoked reference that can be restored. |

## What is left

A move still ties the document to the share if `take` returns a call's promise that is unsettled at the revocation. Letting that settle would tell a revoked holder when a long poll ended.
A move between two peers' folders is not restored, since neither can read the other's note.

A stranger's Goodbye is taken as his word that nothing more starts. As for any break, a thread that is frozen between the check and the method's first line runs that one method late.

# A forged identifier that its sender really held

**The problem.** After protocol 6 changed what the seeds do, seed 12,309 of the simulator reported a breach of promise 1: a message on a forged handle reached an object.

**The first guess** was a slot that had been reused without its generation. The trace says otherwise. The forger replays the number of an export whose object is freed, here export 1 of a link that went idle and ended at 1.6 s.
A new link began at 6.0 s and numbered its exports afresh. At 9.49 s the host gave the same tenant export 1 of that link, and at 9.50 s the "forgery" named it. She held it, so the host was right to deliver.

The generator knew that a new link renumbers, but took "no fault so far" to mean "the same link". An idle link ends with no fault.

| Option | Why not |
|---|---|
| Skip a number that the tenant holds now | She may have been sent it and not yet have it. It would also hide a host that really reuses a number on one link. |
| Forge only in worlds whose links never idle | It tests less. |
| **Remember the link with the number** | Chosen. Every replay on the same link is still made, and must reach nothing. |

The checker is unchanged. Messages of an old link cannot be replayed on a new one, since each link has its own nonces.

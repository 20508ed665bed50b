# Claims have routes

## The problem

A partner's public folder and a stranger both ask a host to put Alice's gate on a document, and neither has made that gate. The host got the same set from both, so they had the same call keys ([6.1000](bugs/6.1000-stranger-takes-keys-behind-a-public-folder.md)).
The difference lies in who asks, and in how she has the gate herself. Mallory can put the gate on the partner's folder first, and the partner then asks for her too.

## Options

| Option | Verdict |
|---|---|
| The partner adds a gate of its own | Each such reference is held twice, and a revocation takes two terms. A modified node can also give its own gate the same lineage. Not built. |
| A third kind of proof, "proven to the giver" | Behind two public folders Alice's gate is a plain claim again. Not built. |
| The host hashes the giver's key into the claim | A giver need not have vouched, and any node can be given an export under the partner's key. Not built. |
| The caller's own key in the owner | A repeat from a new process would run again. Not built. |
| **The giver sends a token that only she can make** | Chosen. |

The token is a keyed hash of the host's key, the shares, and the route of the giver's own claims. Without the shares, Mallory would learn it by visiting the folder with a ticket of her own. Without the host, she would learn it by having an object in that folder.
The host keeps a keyed hash of the token, so the route can go into keys and notes without giving the token away, and 63 bits cannot be searched offline.

A route is part of a row's proof, and not a gate. Sets that differ only in their routes are still the same set, so restoring, identity and revoking do not change.

## Moves

A tenant's secret moves with it, so a route outlasts restarts, takeovers and moves. But two tenants on one node need no claim, so joining them shortens it.
A claimed call therefore leaves a second note, under its key without the route and the hash of its message. The very same call by another route finds that and does not run. It gets the answer only if its own gates are proven.
A call with other arguments does not find it, so a stranger who guesses only the key takes nothing.

A facet passes a claimed key on with its mark in front of all the owners, and the next host folds its own route into that. Before, the next host could strip the mark, which merged a facet's claimed and proven callers.

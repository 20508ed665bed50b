# Who has access

**The problem.** Dave's document is in Carol's folder, which Alice can open. `grano::grant()` is Carol's grant for both of them, so the document could not say who had edited it.
Worse, the obvious `unshare`, "revoke it if its parent is the caller's grant", let Alice revoke what Carol had shared. And Dave's listing ended at Carol.

## The check

| Option | Verdict |
|---|---|
| `grant()` gives the last grant on the path, whoever's it is | It needs a round trip, and `peer.grant(id)` would stop finding it. |
| `grant()` gives `None` behind another tenant's share | Programs read `None` as "the owner". |
| Give the path, and leave the check to programs | The obvious one is then "its parents have my last grant", which is wrong the other way: Alice could not revoke what her own guest has shared. |
| `revoke_under(&access, id)` | Chosen, as the mirror of `mint(..).under(&access)`. |

It asks that each of the caller's innermost grants is an ancestor of the target. Another node can lie only about a gate of its own, and could as well have left that off.
By that rule an empty access would cover every grant of the tenant, and whoever was given a fork outright has one. So it covers none. A first-contact ticket counts as a grant for the same reason.

## Asking other tenants

| Option | Verdict |
|---|---|
| Each folder tells its documents' hosts of every mint and revocation | A write for each document at each share, and stale after any outage. |
| Each tenant asks the next, and merges | Folders that hold each other make that exponential, and one question would set a whole federation to work. |
| Each tenant hands the asker its tickets for the next | The asker could go on watching a far folder after it had lost its way to her document. |
| The asker loops, and names a route that each tenant passes one step on | Chosen. Nobody keeps state, and each question checks the route again. It costs a hop for each level. |

The ancestors of a grant are the same problem the other way, so both use one mechanism. Nothing is cached, so a path costs a few round trips for each other ledger.

Labels were only ever shown to their host, and may be people's addresses. So a node shows a type's holders only if its program says so. If a folder has one facet that is not shown, none of it is, since half a list would pass for a whole one.

A path leaves out the asker's own grants where only another node names them, because a program may trust those.

## Wrong guesses

Listing saved references gave their ids away, and `revoke` took such an id: it deleted the record and said `true`, while the live reference, which has no gate of its own, went on working. It now says `false`.

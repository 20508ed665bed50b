# Only a grant's host says whether it is closed

**The problem.** A restore closes grants by raising a generation, and a grant is open if it is stamped with the present one. Moves gave each tenant a generation of its own.
But the stamp was a bare number, and any code could compare it with the generation at hand, which was that of the tenant that asked. Three more places each worked out what `reopen --all` may open.
A model testing the operator's tools showed five bugs from this: [6.50](bugs/6.50-restore-revives-a-neighbours-reshare.md) to [6.53](bugs/6.53-saved-reference-outlasts-a-restore.md), and [2.64](bugs/2.64-reopen-all-reopens-nothing.md).

**The decision.** `closings.rs` alone compares generations. A stamp is a type with no comparison, and reading a grant gives its host's verdict with it.
Each tenant has one record of its latest closing, which travels in moves and backups. `Closing::next` is the only place where two closings merge.

| Option | Verdict |
|---|---|
| Pass the host's generation at each of the three comparisons | It cures the four scripts, and widens 6.53: a wrong comparison had been closing that reference by accident. The next comparison could be wrong again. |
| Stamp every record again at a move or restore, so that a ledger has one generation | A move's pause would grow with the tenant's grants. Stored ledgers already mix generations. Not tried. |
| Whether a closing is decided, kept only for each tenant | An operator reopens Carol, leaves Dave's only grant closed, and restores again. `--all` would revive it. So a ledger's closing is decided for all its tenants at once. |
| A flag for each arrival, beside the existing arithmetic | The prototype. It passed the scripts, but still merged closings in four places. |
| **A whole closing for each tenant, written down before each closing of its ledger** | Chosen. |

**Stored data.** 0.4.0 never stamped again a saved reference under a neighbour's grant. Judged by its stamp, it would close at the upgrade, and after two restores nothing could open it.
So a tenant's first record has a *floor*, its generation at that time, and such a reference counts as stamped no earlier.
A closing that 0.4.0 wrongly took for decided looks just like an operator's choice. No migration can reopen every good grant there and revive none, so those are reopened by name.

**Cost.** Format 6, for folders and both kinds of backup. A restored ledger writes one small row for each tenant before it serves. Judging a neighbour's grant reads one more row.
After a restore, saved references under a neighbour's grant need `--all`. A node's `--all` leaves out a tenant that has decided its own closing.

**Limit.** If a salvage loses a tenant's record, its floor is taken for 0. Saved references from before a restore under 0.4.0 may then stay closed, which is the safe side.

# 4.97 The first count after a stop is not exact

**Open.** Found by the outside check, with backlogs at live objects, a grace of 0.3 s and rolling stops.
Of 132 counts after a planned cut, 25 called their losses `unconfirmed`. They were the first counts of nine references, and came from `broken()` or from a send just after it.
Their totals were right, and those that were asked again 0.05 to 0.15 s later said `not_started`.
The usual loads show it less, since a stop works off their backlogs: 5 counts in six runs with all kinds of fault.

**Cause.** A reference through a ticket or a saved object has a gate that ends with its ledger's term. The host tells watchers of that at once, as it does of a revocation, and only its next sweep refuses what waits behind a busy object.
The session's exact break comes later still. The tests of exact counts all use transient peers, which have no such gate.

**What to do meanwhile.** Flush after the break. That waits behind the lost messages, and its count was always exact.

**Options, none built.**

| Option | Trouble |
|---|---|
| The host refuses the backlog before it says Gone | Gone must then not pass the Lost frames, and a neighbour's watcher needs the same order. |
| `broken()` waits until nothing is pending, unless it was a revocation | A removed peer's messages to her neighbours can wait for minutes, so it needs a limit. A send's error cannot wait. |
| Gone says that all starts have been named, as a Break does | The sender's rows are by session, and would have to be found by export. This seems the best. |

**Expected failure:** `first_count_is_vague.rs`.

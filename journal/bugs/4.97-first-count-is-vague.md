# 4.97 The first count after a stop is not exact

Found by the outside check, with backlogs at live objects, a grace of 0.3 s and rolling stops.
Of 132 counts after a planned cut, 25 called their losses `unconfirmed`. They were the first counts of nine references, and came from `broken()` or from a send just after it.
Their totals were right, and those that were asked again 0.05 to 0.15 s later said `not_started`.
The usual loads show it less, since a stop works off their backlogs: 5 counts in six runs with all kinds of fault.

**Cause.** A reference through a ticket or a saved object has a gate that ends with its ledger's term. The host tells watchers of that at once, as it does of a revocation, and only its next sweep refuses what waits behind a busy object.
The session's exact break comes later still. The tests of exact counts all use transient peers, which have no such gate.

| Option | Verdict |
|---|---|
| The host refuses the backlog before it says Gone | Gone must then not pass the Lost frames, and messages on their way stay in doubt. Not built. |
| `broken()` waits until nothing is pending, unless it was a revocation | A removed peer's messages to her neighbours can wait for minutes, so it needs a limit. A send's error cannot wait. Not built. |
| **Gone says that all starts have been named, as a Break does** | Chosen. |

**Fix.** The host writes its words before such a Gone, and orders it behind them. We had thought that the sender must then find her rows by export, which would have grown each of them. She need not: her reference already counts those that are pending, and the break's error now says that these did not start.

**Cost.** One byte in a Gone, which can wait for a lost batch.

**Where it is still vague.** As for a Break, while one of the session's messages is starting or has been forwarded. Also after a revocation, and for a neighbour of the host, who stops with it.

**Test.** `the_first_count_after_a_stop_is_exact_for_a_reference_from_a_ticket`.

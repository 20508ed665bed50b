# 2.83: a tenant that was rolled back can get two homes

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** Carol was rolled back on A, which was backed up and lost. She was restored on B from the same file, and A then from its backup. Both served her, and a ticket that B had revoked worked.

**Cause.** The roll call ranked copies by their counts of moves. Every restore forks a tenant's history, and counts order only one line of it. Here both restores got the same count.
No tenant's backup is needed: restore her first home while her second is empty, and then the second. A stale removal, and a restored source's word on a half-finished move, had the same flaw.

**Fix.** Ledgers now report what they have, not only a count (`moves/sightings.rs`).

- A home that serves the tenant displaces a restored copy, removal or word, whatever the counts.
- Two ledgers that ask at once rank each other by count and key. The question carries the asker's claims, so one of them always knows of the other.
- The census is repeated until it shows no new departure, since a tenant could move from a ledger that answers late to one that answered early.
- Every restore or force leaps the count to the time, and beyond the seeds' counts. That only picks the likelier copy and keeps the seeds listening. One home does not depend on it.

A force also excused a node that ran while its own ledger was not served, and so might hold the tenant. Now it excuses only silence.

**Wrong guesses.** Letting the home win and dropping the other copy would delete newer data when the older backup is restored first. Such a copy is now kept until a force. Asking the seeds for the count fails when they are lost too.

**Cost.** A restored ledger asks the fleet even if all its tenants had left it. It asks twice if any of its tenants has ever moved, so every node must answer twice. A force waits for a running node's ledger.

**Tests.** `moves/tests/forks.rs`, and `no_force_passes_a_running_node_whose_ledger_is_not_served` in the command's `census.rs`. The repeated census has no test of its own.

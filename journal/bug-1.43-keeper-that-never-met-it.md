# 1.43 A keeper took a resumed process for the newest

**Found by** an exhaustive model of starts, and then staged in the ledger's simulation. It has not been shown on separate processes.

**How it showed.** A home restarted cleanly while one keeper was cut off, so that keeper never met the new run. The home was paused and replaced. When it resumed, that keeper renewed its lease, so it could have served revoked grants.

**Cause.** Runs have random names ([1.22](bug-1.22-older-process-resumes.md)), and a member takes any that it has not met for the latest.

**Fix.** Two rules, since either alone left a script failing.

- A start tells each member which runs the others have retired, and counts a member as heard only once it has been told. That is a second round trip, only when the members' lists differ. It also stops a process that was paused in the middle of its own start.
- A run that is past its start replaces only a run that it knows to be retired. The model had no restarts of keepers, and one restart of the keeper that knew the paused run undid the first rule.

| Considered | Why not |
|---|---|
| Number the runs on disk | The replacement has an empty disk. |
| Save the retired runs | A synced write at each meeting, and the keeper that knows may be the one that loses its disk. |
| Have a start raise the term at both keepers | The paused process can then win a later term with the lagging keeper's vote. |

**What failed.** The second rule refused a living home in 3 of 60 random disasters. A former keeper remembered a run that the members had forgotten in their own restarts. So a node forgets whom it has met when it is no member, and reads a doubted run's report without retiring it.

**Cost.** A request carries up to 64 names until its receiver has answered once. A run that skipped a member, which had met a start that nobody else saw, is refused once and starts again.

**What is left,** by reading. A process can be paused between receiving word of its clean stop and reading it. If the one member that has met it then restarts before its replacement starts, nobody can tell it from a new one.

**Tests.** In `sim/counterexamples.rs`: `older_process_meets_a_keeper_late`, `older_process_is_forgotten` and `older_process_ends_its_start_late`. All three failed before.

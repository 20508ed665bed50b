# 1.43 A keeper took a resumed process for the newest

**Found by** an exhaustive model of starts, and then staged in the ledger's simulation. It has not been shown on separate processes.

**How it showed.** A home restarted cleanly while one keeper was cut off, so that keeper never met the new run. The home was paused and replaced. When it resumed, that keeper renewed its lease, so it could have served revoked grants.

**Cause.** Runs have random names ([1.22](1.22-older-process-resumes.md)), and a member takes any that it has not met for the latest.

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

**A third rule.** Those two left a hole, which was noted by reading and then staged. A process has word of its clean stop, and is paused before its start ends. The one member that has met it restarts, and a replacement starts and writes.
The paused process resumes as a starting one, so the lagging keeper takes it for the newest, and its word excuses it from hearing the other. The simulation then had two leaders in one term. The window was guessed to be an instant, but it is the whole sync that ends a start.

The root is that a starting run replaced any other, on the understanding that it would hear everybody, and word of a clean stop let it go back on that. So a run now says what it claims.
At first it only *resumes*, which replaces a run that stopped in exactly the state that it has found. Both members are told that state, though only one vouches. A member that knows any other run says so, and the run then *insists*, and gives up its word.

| Considered | Why not |
|---|---|
| Let word expire | The pause can come after the check, and a question can be late in the network. |
| Only have the run show, once started, that it knew whom it replaced | The lagging keeper has by then taken it for the latest, and can be elected with its vote. |
| Ask the member with the word first | The disk does not say which that is, and a silent one would delay every start. |

That was not yet enough. If a third process had retired the successor, the lagging keeper saw no rival, and the old process could also learn that name from the keeper itself. Staged, that gave two leaders again.
So a started run replaces only those that it knew to be retired when it started, and with word of a clean stop only those that its voucher knew.

A start after a crash takes one round trip more. So does one after a clean stop that a member missed, and it then needs that member's second answer.

**Tests.** In `sim/counterexamples.rs`: `older_process_meets_a_keeper_late`, `older_process_is_forgotten`, `older_process_ends_its_start_late`, `older_process_has_word_that_is_forgotten` and `older_process_outlives_its_successor`. All five failed before.
`older_process_gets_word_late` fails if a resuming run replaces any other.

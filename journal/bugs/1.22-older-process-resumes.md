# 1.22 A paused process that came back after its replacement overwrote acknowledged writes

**Found by** the model that was fixing [13.1](13.1-snapshots-and-twins.md), in the ledger's simulation. It has not been shown on separate processes.

**How it showed.** The home was paused, and an empty machine took its key, caught up and led. When that died and the first went on, a write was gone.

**Cause.** A keeper answered the older process with a higher vote, which was for the home's key, and openraft led on it with the old log. More generally, the older process is a member that was rolled back with no start, so none of the checks of a start ran.

**Fix.** Each start has a random name, a *run*, and every request names its sender's and its receiver's. Members refuse a run once they have met a later one, and tell each other at their own starts. A process that is refused ends its leadership and starts again. A higher vote for a member's own key reaches openraft as a vote for nobody.

It does not stop for good, because a late packet of a dead run can make a member refuse the living one. So two live processes with one key take the group from each other in turn, and log that. If all the other members restart at once, they have forgotten the older run.

**Cost.** Protocol 5.

**Test.** `grano-ledger/src/sim/counterexamples.rs`, `older_process_resumes`, which fails without the rule `RefuseOldRuns`.

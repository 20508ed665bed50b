# A quick first build, and CI by stages

## The problem

The README's first command built for nine minutes on 32 cores, most of it on one. CI took 26 minutes and about 300 CPU-minutes.
No test began until nine other jobs had ended, and eight stages then ran in series. The README's test command needed 20 GB, and on four cores `short_audit` failed seven runs of eight.

## Profiles

| Choice for `release` | For | Against |
|---|---|---|
| Fat LTO, as before | [4.1 cores](memory-and-build.md#release-profile) for a load that took 4.8 with thin | An earlier trial built for 14 minutes. |
| Thin LTO | That trial built for 4.6 minutes. | Each example and command is optimised again when it is linked. |
| Cargo's default (chosen) | It is what a user's own crate gets. | Its nodes take more cores than `dist`'s. |

Only the chosen one was built for this change: the whole workspace took 42 CPU-minutes on a crowded machine, which is over five minutes on eight cores. `dist` is the old `release`, and the wasm module still inherits it.
`grano-instructions` is built with `dist` and with `--workspace`: alone, it would lose the `ledger` feature, with which its limits were counted.

Tests now have no debug information. A panic still names its line.

## Stages

A test that goes by the clock needs cores of its own, and builds want all the rest.

| Design | Why not |
|---|---|
| Builds first, then all tests side by side | The suite waits for the slowest unrelated build. |
| Fixed halves of the machine | One half idles until the tests are built, and the other once the builds end. |
| `nice` alone | A woken test still waits for a build's time slice. |
| Cgroups | They need rights that a container often lacks. |

So `.ci/scheduler.py` gives each such job its cores when its builds have passed, and moves the other jobs' threads to what is left. A quarter of the machine stays with those while any runs.
The same rule makes a small machine build first, and then run one stage at a time. A failure stops only the jobs that need it, so one run shows every failure.

Our first version started any job that fitted. Small stages could then keep the suite out for minutes, so they now get cores in the list's order.

Less is compiled: nothing but `grano-instructions` has fat LTO, the two simulators share their dependencies, and so do the three tests of other features.
Running the plain seeds on the build with `sabotage` would have saved one more, but that is not the product's code. The 48 test programs are not merged yet.

Builds still share the disk with the tests. So the audits, whose deadlines are the tightest, come last in the suite.

## What it took

These are single runs of `9ffcd0ba`, each in a fresh clone. On eight cores the demo had ended after 5 minutes 16 s. On 32 cores CI took 19 minutes 21 s and 9.7 GB, where the goal is 15 minutes.

| Stage | From | To |
|---|---|---|
| Building the tests | 0 s | 385 s |
| The suite, on 16 cores | 385 s | 970 s |
| Lints, the simulator's races and the other builds, on what was left | 0 s | 1,054 s |
| `without-rules`, on all cores | 1,054 s | 1,161 s |

The suite's cores are mostly idle, and above all during the two audits at its end, while the builds crowd onto as few as eight.

## The short audit on four cores

We guessed that it failed for want of the 27 events that it needs. The counts showed otherwise: most came by the hundred.
It failed because its load does not wait for answers. Queues grew to seconds, and a keeper's hand-back then never ended.

These ran on cores that low-priority builds shared, on a machine with a load of 30 to 100:

| Plan | Cores | Passed | The failures |
|---|---|---|---|
| 15 new references a second, as before | 4 | 1 of 3 | A hand-back that never ended, twice |
| As many as there are cores | 4 | 3 of 3, with no violation | |
| The same | 2 | 1 of 2 | The same hand-back. It ended 6 s after the load did. |
| The same, with a lull | 2 | 2 of 2, with no violation. Both needed the lull, for 2 and 12 s. | |
| The same | 4 | 1 of 1 | |
| The plan of CI, with its deadlines | 4 | 0 of 1 | The hand-back, and 69 refusals |

So outside CI the rate is cut, and a recovery that takes over 20 s gets a lull in the load. That a hand-back needs one is still a bug, 10.2.
The lighter load makes the rarer events rare, 8 to 12 in a run for a moved document, so one share's life is now staged before the first fault.

CI keeps the old rate, faults and deadlines, where it has eight cores for each audit. On a smaller machine it judges as the README's command does.
[12.14](bugs/12.14-audit-calls-starvation-a-loss.md) has the changes to the checker.

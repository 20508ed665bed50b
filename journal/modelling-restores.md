# A seeded model of restores

**The problem.** Restores and moves each held under faults, and failed where they met. Nobody had thought of those sequences, so no written test had them.

**The decision.** `grano/tests/restore_model` draws 70 steps on four nodes: mint, re-share, save, edit, revoke, back up, restore nodes or a tenant from any earlier backup, lose a disk, force, reopen, move, remove, retire and restart.
After each it compares every ticket, saved reference and object with a model that has no nodes. Where the manual leaves a choice, the model keeps a set of states.

| Option | Verdict |
|---|---|
| Drive the `grano` command | A revocation after a restore takes 18.4 s, and a search for a lost tenant 15 s. Not built. |
| The library, on the real clock | 40 to 115 s a seed, and it had to cut those searches short. |
| **The library, on a paused clock** | 1 to 32 s a seed, with eight at once on two busy cores. A node with `on_fleet_change` keeps real time, so the test edits the fleets itself. |

**On 0.4.0,** with `remove_peer` for `withdraw_peer`, 96 of the first 135 seeds that ended failed. CI runs five of those: 2 shows 6.50, 107 shows 6.51, 12 shows 6.52, 1 shows 2.61, and 65 gives a tenant two homes.

Seeds 200 to 399 then passed on the fixed code.

**What it found.** [4.74](bugs/4.74-close-hangs-on-a-paused-clock.md). Also [2.88](bugs/2.88-lost-seeds-forget-a-removal.md), which is open: if a seed has lost its disk and a tenant is removed within the hour, nobody tells that seed where to ask. Old tickets may then give `NotDelivered` in place of `Refused`. The test waits that hour.

**What it lacks.** Keepers, posts, faults in the middle of a step, and whether a dropped copy was the newer.

# Experiments of 0.4.0 that are only in the history

These lost, or only measured something. `git show` has each, and the entries on [rush-hour](rush-hour.md), [workers](when-workers-join.md) and [moves](whom-a-move-refuses.md) have most of their results.

| Commit | What it tried |
|---|---|
| `3ff87ed0` | Have the audit's client mint from tasks of its peer |
| `cb9da2bc` | Try making each relayed datagram need room for a full one |
| `c34b5a72` | Keep in the history: switches for the generator's lanes, batches and lock |
| `73757fe6` | Keep in the history: trace each node, worker and path of a run, second by second |
| `75500e0f` | Keep in the history: sample the time in each kind of job and of step on a link |
| `19041e1b` | Keep in the history: switches for sleeping on locks, takeovers and the gauge |
| `424f3f0c` | Keep in the history: a switch for the earlier way of waiting for locks |
| `02811b11` | Keep in the history: less room in the batches of a link with a backlog |
| `111e969d` | Time the rule alone, a longer wait, and slices of 32 |
| `72430328` | Add switches and a rig for timing when workers join |
| `f93c7a97` | Add switches for the new balance and for slices |
| `2902fce6` | Keep an ordinary load on one worker |
| `19122d30` | Probe stops and moves beside promises and forwards |

`9d3107e5` let the audit excuse one-way messages that a move refused. A second reader found that wider than the manual, so it was taken out.

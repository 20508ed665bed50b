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

## Finished work that is held back

On `940f1f8f`, CI failed `rehoming::moving_a_busy_tenant_loses_no_accepted_send_and_gives_bystanders_no_error`: it counted 456 of 458 accepted sends. That did not recur in 577 runs of the test alone, and its cause is unknown.
So the product's code is that of `be918da4`, which passed. Nothing shows that it is free of the fault. These changes are not in it, though their journal entries are:

| Commits | What they do |
|---|---|
| `ecdce09e`, `89898c51` | Fix 5.44. |
| `d19635fe` | Refuse an upload before it fills the disk. |
| `ac71e54d` | Keep a broken reference's error from turning into `Revoked`. |
| `a7c04f7d` and its parent | Refuse no send on a promise through which a call has been answered. |
| `3859cfbd`, `ca60fe91` | Keep an ordinary load on one worker. |
| `78fa8732` | Run the short audit with restless workers in CI. |

The audit also keeps the wide excuse above, since taking it out relies on the fourth row. `git diff be918da4 940f1f8f` has all of it.

That failure turned out to be [4.60](bugs/4.60-cut-guessed-silence.md), which none of these caused. 0.5.0 has `d19635fe`, `ac71e54d` and `ca60fe91`.

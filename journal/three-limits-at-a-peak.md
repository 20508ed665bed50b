# Three limits at a peak

These changes were first kept only in the history, and the table says what became of each. Below, "now" and "after" describe 612e5391, the last commit of that line.

| Change | Commit | State |
|---|---|---|
| A session's window follows its link's credit | ebb15de4, with its test | Taken, and then [tied to the round trip](credit-for-each-link.md) |
| No helper is called for jobs that only spin for a lock | 4b90eb8c | Taken, though the sample is small |
| The wait in a socket is left out of round trips | de297748, undone by 612e5391 | Needs a second try |
| All three behind switches, as they were timed | 465cf870 | Only for measuring |

Git counts these commits as merged, so take one with `git cherry-pick`.

## The problem

`rush-hour` collapses with cores idle ([10.30](bugs/10.30-rush-hour-collapses.md)). A trace found four causes. Small remedies were tried for three, and two are worth keeping. The fourth is that nothing bounds a node's backlog, and it is still open.

Each was timed alone, in turn with none, in one build with switches (465cf870). That had no LTO, and eight cores of a machine whose others were building.

## A session's window

It was 1 MiB, and a message costs 256 bytes extra. So two peers 50 ms apart got about 36,000 messages a second each way, whatever their cores.

| Option | Verdict |
|---|---|
| A larger constant | Every session could then leave that much with a host that is behind. |
| Follow the bytes that the link sent in the last 0.4 s | The first trial, which cured `far-pair`. By arithmetic it fails for small messages on longer paths, whose bytes are a fraction of their cost. It also ignored a small inbox. |
| **Follow the credit that the link got back in the last 0.4 s, up to the host's upload window** | Chosen. It is in the window's own units, and only a host that starts messages can raise it. |

`far-pair`, with two cores for each node:

| Seed | Errors, before | After | Messages a second, before | After | Cores, before | After |
|---|---|---|---|---|---|---|
| 7411 | 225,557 | 0 | 101,176 | 119,972 | 1.48 | 1.67 |
| 7412 | 199,693 | 0 | 103,388 | 120,029 | 1.48 | 1.68 |
| 7413 | 215,407 | 0 | 102,095 | 120,045 | 1.48 | 1.70 |

That is all the load, at a call p99 of 51 ms. **The cost** is that each session of a busy link may have 8 MiB at a host that falls behind, where it had one. That was not timed under a flood. Beyond a round trip of 0.4 s the window does not grow.

Other fixed windows cap a long path too. These were found by reading, and none was changed:

| Window | Size | Effect |
|---|---|---|
| Piped messages | 512 KiB of the session's | A session that has more outstanding pipes nothing, so such a message waits a round trip for its answer. It cannot simply grow: piped messages earn no credit while they wait, so the window would shrink under them and leave no room for the call that frees them. They need a count of their own. |
| A lane's backlog | 1 MiB, or 8 for uploads | One object that is busy or saving takes that much for each round trip. |
| One sender's forwards at a facet | 1 MiB unanswered | The same, for the path from the facet to its target. |
| Posts | 256 to one receiver | The same. |
| A link's unacknowledged output | 16 MiB | 320 MB a second at 50 ms. |

## The wait in a socket, and helpers

A round trip included the wait in both sockets. A node that was 5 ms late looked like a congested path, so each random loss cut its windows. The kernel stamps each datagram, so de297748 left that wait out, up to 50 ms at each end. It has been taken out again, as the last section says.

A worker calls a helper for jobs that take CPU time, and spinning for a lock is CPU time. So contention brought more threads to the same locks. It now calls none while a twentieth of its time goes on locks.

These are `heavy-link` cut down to four nodes on 4, 2, 1 and 1 cores, with 200,000 objects, 2,000 tickets and 6,000 shares a second. Each cell has three seeds. The p99 is of the eleventh second alone.

At `msg_rate = 115_000`, which is about what fits, on seeds 7441, 7442 and 7443. All were valid.

| Change | Errors | Share p99 excess, ms | Windows cut | Hot node's helpers, ms a second | Hot node's cores |
|---|---|---|---|---|---|
| None | 42; 0; 0 | 1,196; 28; 762 | 151; 18; 108 | 229; 33; 69 | 2.20; 2.10; 2.16 |
| The session's window | 62,044; 0; 0 | 1,442; 14; 737 | 157; 6; 125 | 87; 24; 29 | 2.20; 2.14; 2.06 |
| The wait in a socket | 93,710; 0; 0 | 1,327; 20; 385 | 85; 3; 4 | 127; 33; 57 | 2.30; 2.18; 2.15 |
| Helpers | 0; 0; 0 | 463; 14; 590 | 113; 2; 111 | 23; 8; 56 | 2.09; 2.01; 2.05 |

At 130,000, which does not fit, on seeds 7431, 7432 and 7433. Six of the nine were invalid, because the generators fell behind.

| Change | Errors | Windows cut | Hot node's helpers, ms a second |
|---|---|---|---|
| None | 503,450; 18,253; 0 | 65; 195; 101 | 364; 139; 245 |
| The wait in a socket | 571,074; 0; 21 | 4; 42; 2 | 245; 128; 206 |
| Helpers | 403,745; 303,569; 24,629 | 52; 232; 82 | 71; 95; 79 |

No run broke a promise or a reference. A pilot at 100,000, with no change, had no error on seed 7430.

**Each does what it is meant to in all six pairs:** fewer cuts, and less time in helpers. **Neither is shown to prevent errors,** and each has runs that were far worse than the run with no change.
The rule for helpers lowered the p99 and the hot node's cores on all three seeds at the load that fits, but so small a sample only steers. The run with no change always came first, and the session's window, which should do nothing here, lowered the helpers' time too. The hot node waited for cores for 0.3 to 1.2 s of each second, and once a backlog forms nothing bounds it.

## Why the wait in a socket is not left out

It did its job in the modelled path: with 1% loss and both ends 8 ms late, no window was cut, against 20 cuts without it. Then it was tried at a modelled bottleneck of 1.25 MB a second.
That test first looked for a cut within two seconds and found none, since a window takes longer to fill the queue again. Over eight seconds the cuts came, but **the path delivered only 0.53 MB a second, and once all had arrived the sender went on with about 80 datagrams a second for ever.** Without the change the same test ends.

The likely cause, by reading: probes are timed by the same round trip. With 16 ms taken out of it, every acknowledgement is overdue, so data is sent twice and each probe causes the next. The figures above include whatever that cost.

A second try should use the shorter round trip only to judge the queue, and the whole one for timers. The other end's wait then needs a field of its own, since it now hides in the acknowledgement's delay.
That commit has both tests, in `tests/lateness.rs`, and the second fails there.

# One rule for output

## The problem

Five rules held output back: a trial that told open loops from closed ones, naps, a longer hold on a strained machine, a still longer
one on a swamped machine, and spacing on a jammed path. None could run in the simulator. Together they also held the simplest
program there is: one call at a time from `#[tokio::main]` took 2.6 ms on an idle loopback.

## Telling a stream from a conversation

A packet rate cannot tell them apart, since one caller who waits for each reply sends as many packets as a node of the main job. The old rule found out by holding, so
it had to hurt the caller first. But that caller's link strictly alternates: it never has new output before it has heard something. So the rule counts only output that *overlaps* the link's last packet.
That needs no trial. A node is busy when several links overlap often, and only those links wait. Such a caller's round trip is now 115 to 130 µs (three runs of 10,000 calls, a test build, a shared machine).

Nagle's rule uses the same sign, but lets go when an answer arrives. It was not built: on a short path an answer is always about to arrive, so little would merge.

## How long a tick

The plan was one tick of about 300 µs for all I/O. To judge the rule apart from the new core, it first ran on the old core through an adapter that was not committed.
The load is `brindlewood.toml` cut to 15 s and 600,000 objects. **The machine was shared with compilers**, so the share p99 varied tenfold between identical runs and is left out.
Medians and ranges of three alternating runs; a busy node read its sockets every 240 µs in each.

| Ordinary output leaves | Cores | Share p50, ms | Call p50, ms |
|---|---|---|---|
| Release 0.1.0: 2 ms after a link's first frame | 3.62 (3.33-3.96) | 0.58 | 2.37 |
| Every 240 µs | 4.72 (4.37-5.06) | 0.50 | 0.86 |
| Every 1 ms | 4.15 (3.69-4.72) | 0.54 | 1.46 |
| Every 2 ms | 3.64 (3.50-4.88) | 0.54 | 1.90 |
| At once, and every packet wakes the node (one run) | 6.19 | 0.27 | 0.37 |

Over TCP the short tick costs a core and does next to nothing for shares, which wait for readings and not for the tick. Cores come before the latency of ordinary calls, so it lost.

I chose 1 ms, expecting the new core to pay for it. It did not. On an idle machine that build took 7.5 cores against 5.7, of which 0.4 was the kernel's. A tick that all links share was also a mistake.
Hand-offs flush each link every 2 ms or so, and a shared tick then sends again just after them. Now each link counts 2 ms from its own first frame, so most output leaves with a hand-off.
Side by side on the shared machine, the two changes together took the kernel's samples from 19,300 to 15,200, against the release's 15,000.

## Stretching

The two holds for slow machines became one: the tick doubles while the node's timers are late by a quarter of it, up to 100 ms. Spacing by TCP's round trip is gone,
since [that signal was weak](swamped-machines.md). Thirty nodes shared four cores, again on the old core and the shared machine, with the 1 ms tick. Runs are listed singly.

| Messages a second | Share p99, ms: release | This rule | Call p99, ms: release | This rule |
|---|---|---|---|---|
| 90,000 | 2.7 | 2.2 | 6.7 | 2.3 |
| 180,000 | 13 | 6.5 | 20 | 7.4 |
| 300,000 | 33, 14 | 31, 11 | 46, 28 | 63, 30 |

None had errors. The runs on hundreds of one-core machines, for which the old rules were made, were not repeated.

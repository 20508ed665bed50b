# A window that ignores random loss, and is still fair

## The problem

Reno carries 440 kB/s at 1% loss and 40 ms, which is less than a busy link needs, and BBR pauses to probe the round trip. Yet at a real bottleneck grano and a TCP flow must each get a quarter.
quinn's controllers cannot be driven from outside quinn, so the ideas were borrowed and not the code: loss counts only with a queue (Veno), and the cut is sized by the queue (H-TCP).

## What was tried

`grano bench micro bottleneck`: 10 Mbit/s and 40 ms, with a queue of 20, 40 and 160 ms. Each cell is grano's share in percent, from one run of 30 s. The machine was shared, but these runs use little CPU.

| | Against Reno | Against Cubic | Against BBR |
|---|---|---|---|
| Cut by 30%, at most every four round trips; grow by a quarter whenever there is no queue | 94, 79, 65 | 94, 77, 62 | 32, 26, 60 |
| Grow slowly for 12 round trips after a cut | 72, 76, 68 | 72, 79, 63 | 24, 23, 58 |
| Cut by up to half, but by 20% if the last cut did not end the losses | 57, 69, 62 | 56, 68, 43 | 32, 23, 65 |
| The same with 15% | 56, 71, 55 | 53, 67, 48 | 41, 27, 65 |
| **And a queue must exceed the jitter** | 60, 66, 59 | 59, 72, 40 | 37, 29, 63 |

I expected the first row to be fair, since it behaves like Reno whenever there is a queue. But a short queue is empty just after both flows have backed off, and grano took that room before TCP could.

No single cut suits both rivals. Halving gives everything to BBR, which ignores loss, and a gentle cut starves Reno. What tells them apart is whether the losses stop after a cut. The margin is thin: 28% for Cubic and 29% for grano, both at a queue of one round trip.

## Jitter looked like a queue

The queue is the quickest of the last eight round trips, less the quickest known. With 20 ms of jitter on a short path that is never near zero, and the simulator found windows of 3 to 8 datagrams.
Comparing it with the round trip's variation mended that. The threshold of an eighth of the round trip also missed a 15 ms queue on a 150 ms path, where Cubic got 5%, so it is capped at 3 ms.

## A stale clock looked like a queue

After the work on crowds, `federation` had a p99 excess of 356 to 3,244 ms in three runs, where `b168c65` had 2 to 6. The host was busy just then, and I first blamed that. Four more pairs on a quiet one gave 2.8, 2.9, 23 and 83 ms, against 2.6 to 9.

The slowest shares all crossed a few links, with their nodes half idle. Printing the windows showed a steady round trip of 20.3 ms with a "queue" of 4 to 8 ms, so the least round trip was shorter than the path.
One reading of the clock served a whole turn's datagrams. Those that came during a long turn were dated too early, and for the next 20 s each random loss cut the window.

With a reading for each datagram, three pairs gave 2.7 to 2.9 ms against 2.5 to 2.8. No test covers it, since the simulated paths have an exact clock.

## Small calls beside a transfer

They had a median of 112 ms on a path of 60, behind chunks of 48 KiB. Letting small batches pass large ones did nothing, because asking the link for a small batch often gave another chunk.
Chunks of an eighth of the window brought it to 59 ms.

## Left

A queue under 3 ms, or a policer, shows only as loss, and grano backs off only at 20%. Cubic got 6% beside it there.

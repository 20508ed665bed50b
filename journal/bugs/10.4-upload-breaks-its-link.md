# 10.4: one upload on a slow or policed path broke its own link

**Found by** a model testing the core.

**How it showed.** At 128 kbit/s behind a queue of 4 s, or behind a policer of 16 kB/s, the lease lapsed during an upload.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The window grew until something was lost, however long the queue was. Echoes waited in that queue. | A queue of half a second halves the window. |
| Behind a policer only a late probe passed, and pulses went out with the datagrams that were dropped. | From the third probe, each datagram has a pulse. |
| Those probes carried any piece, and the oldest batch stood still. | A probe carries the oldest piece in flight. |
| A probe took the piece from its first datagram. If that one had arrived, the piece was sent again all the same, and took the only place in a short queue. | That datagram's acknowledgement drops the copy. |

The last showed only once the third was mended, as a loop on one piece. Two guesses did nothing or harm: a pulse in every datagram under heavy loss, since an outage resets that count, and serving the oldest queue first in a probe.
Pacing below two datagrams a round trip was not tried, since it would slow every path that loses a fifth at random.

A sweep in virtual time tried 154 uploads: 3 to 50 kB/s, with queues of 0.1 to 30 s, or a policer. Before, 59 broke their link. Now 13 do, all at 4.5 kB/s or less with a queue of 4 s or more.

Over TCP there are no pulses, and a stamp waited behind over 100 kB in the socket. A connection now takes from its link only what has lately left in 100 ms, from 2 to 128 KiB, and cuts large bodies to that size.

A backlog of small calls could also make one batch that took most of a lease. A batch is now full at four chunks, from 8 to 60 KiB.

**Cost.** A TCP connection starts with small writes, and doubles them six times.

**Tests.** The three `an_upload_…` tests in `grano-transport/src/tests/lifetimes.rs`, and `an_upload_over_a_slow_tcp_path_outlives_its_lease` and `a_backlog_of_small_calls_over_a_slow_tcp_path_outlives_its_lease` in `grano/tests/links/routes.rs`.

## A deep queue over TCP

At 256 kbit/s or less the kernel filled a queue of 4 s or more, and the lease lapsed. Behind a queue of 200 ms a connection now keeps in flight only what was acknowledged in about the last 0.7 s, and more waits in the link.
The case that showed it, 64 kbit/s behind 10 s, now passes ten times in ten.

| Tried | What happened |
|---|---|
| A bound from the kernel's delivery rate | That stays at its first, huge value while the socket is not kept full. |
| A bound checked between writes alone | A socket with a large window took 56 kB in one write. Portions are now cut to the bound too. |
| A bound from recent acknowledgements alone | Where both directions share a queue they come in clumps, and the queue grew with each. The test failed 2 times in 34. The bound now shrinks as the queue exceeds its target, and it passed 80 in 80. |

**Cost.** Behind a queue of over 0.7 s that others keep full, or on a path that has grown that much longer, a connection falls towards three segments in each round trip. The kernel remembers the old least round trip for up to 5 minutes.

**Test.** `a_backlog_over_tcp_does_not_fill_a_deep_queue_until_its_own_lease_lapses`.

## What is left

UDP still breaks at 40 kbit/s or less. Of 42 simulated backlogs at 2 to 8 kB/s, behind 4 to 30 s, 24 broke their link. The first window alone is 7 s at 3 kB/s.

| Tried | Broken |
|---|---|
| Probing later, or letting round trips grow faster | 22 to 24 |
| A first window of 10 datagrams | 17 |
| Halving the window at one round trip of a second | 14 |
| Ending slow start, with a quarter of the window, at the first queue of half a second | 10 |
| All of them | 4, each at 2 kB/s |

None was kept. Each changes how fast paths start or meet a pause, and that was not measured. The expected failure is `slow_udp_backlog.rs`.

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

Over TCP there are no pulses, and a stamp waited behind over 100 kB in the socket. A connection now takes from its link only what has lately left in 400 ms, from 2 to 128 KiB, and cuts large bodies to that size.

**What is left.** Besides those 13, 8 of 24 runs over TCP still broke, all at 256 kbit/s or less. Either the kernel filled a queue of 4 s or more, or a backlog of small calls made one batch that took most of a lease.
The second is mended: a batch is full at four chunks, from 8 to 60 KiB. The first needs a bound on what is unacknowledged, or pulses inside TCP's records. Neither was tried.

**Cost.** A TCP connection starts with small writes, and doubles them six times.

**Tests.** The three `an_upload_…` tests in `grano-transport/src/tests/lifetimes.rs`, and `an_upload_over_a_slow_tcp_path_outlives_its_lease` and `a_backlog_of_small_calls_over_a_slow_tcp_path_outlives_its_lease` in `grano/tests/links/routes.rs`.

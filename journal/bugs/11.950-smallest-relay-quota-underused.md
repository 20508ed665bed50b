# 11.950: a transfer gets 76% of a relay's smallest quota

**Found by** CI. `a_transfer_on_a_short_path_uses_four_fifths_of_the_smallest_quota` is on virtual time, fails every time, and is marked as expected to.

**How it showed.** 100 kB at 5,000 bytes a second took 26.3 s, where the test allows under 25. Before large messages asked for space it took 24.7 s. The other quotas are as they were.

**Cause,** from a trace of each datagram. The message is over the link's first 64 KiB of space, so it asks first. That small exchange gives a round trip of 1 ms just before the burst. The sender then probes within milliseconds, takes the relay's queue for an outage, and restarts its window. About 10 kB more pass the relay. By reading, any earlier call on the link would do the same, so the test had measured only a link's first message.

**It is open.** None of these reached 25 s:

| Change | Seconds |
|---|---|
| An early slow sample replaces the average round trip | 26.8 |
| After a timeout that no probe has ended, keep the window, the least round trip or the probes' pieces, or count the losses, in all 15 combinations | 25.5 to 27.5 |
| Probes carry new data while there is some, in six variants | 25.7 to 26.8 |
| Ten combinations of those two | 25.5 to 25.8 |

None was kept, since each changes every link and none was measured on bad paths. In the trace the sender also keeps overflowing the relay's second of queue until the end.

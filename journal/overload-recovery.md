# How long a queue may grow before calls are refused

Offered twice what it can carry, a node should recover within 5 s. A queue refuses calls once its messages have waited
for `queue_delay`, which was 3 s. The first test ended its load after 60 s and passed by luck: the backlog rises and falls,
and at its peak holds twice the delay. A run on real sockets took 5.5 s, which led to a sweep on the simulated clock: one
tenant that takes 200 messages a second, with the load ended after each of 2 to 59 s. The worst recovery:

| `queue_delay` | Calls, 64 B | Calls, 4 KB | One-way, 1 KB | One-way, 64 B |
|---|---|---|---|---|
| 3 s | 6.0 s | 7.2 s | 10.6 s | 41 s |
| 2 s | 4.0 s | 5.2 s | 8.7 s | 40 s |
| 1 s | 2.0 s | 3.2 s | 6.7 s | 38 s |

The default is now 1.75 s. A shorter one would refuse more of the calls that follow a pause or a burst.

One run on loopback, with methods of 50 µs on one thread, on a busy 32-core machine, so these are rough:

| Load | Share of the peak kept | Recovery |
|---|---|---|
| Calls, 64 B, 1 tenant | 87% | 2.3 s |
| Calls, 64 B, 50 tenants | 98% | 3.4 s |
| Calls, 1 KB, 1 tenant | 94% | 2.0 s |
| Calls, 1 KB, 50 tenants | 95% | 2.6 s |
| One-way, 64 B, 1 tenant | 86% | 1.3 s |
| One-way, 64 B, 50 tenants | 105% | 21 s |

Small one-way sends missed the target. A host never sheds one, since nobody would hear of it, and each session's 1 MiB of
credit admits about 7,700 of them before the sender starts to refuse. The remedy is the Behind frame: once 64 deliveries in a row have
waited for half of `queue_delay`, the host tells their senders, who refuse one-way sends for the next 0.2 s. On the simulated clock such a flood now keeps
over 90% of the capacity, loses nothing that was accepted, and drains within 5 s wherever the load ends. The loopback rows above predate it.

## An outage is not overload

The audit gained bursts of writes, and three of five seeds failed: a sender that was cut off for 4 s filled its credit, its queue passed `queue_delay`, and its calls got `Overloaded`. That was the documented limit, so the first response
was to teach the audit to accept it (`d0eabe9`). The excuse needed two more corrections, and left the rule looser than before. But an outage should cost only time, and the host was never behind.

The excuse is gone. A link whose output has gone unacknowledged for longer than a slow host could explain is in an outage, and that time does not count towards a call's wait. The quotas on bytes still bound the queue.
Silence was the first signal tried, and misses a cut in one direction. Sealed bytes were the second, and miss a link with no connection, which seals nothing.

# A relay's small quotas were underused

**The problem.** A fault test sent 100 kB through a quota of 5,000 bytes a second, and that took 91 s. The quota was a policer: a token bucket that drops whatever finds it empty.

**The cause.** A sender keeps two datagrams in flight at least. On a path of under a millisecond that is megabytes a second, so loss cannot slow it. It takes the loss for an outage, and its probes, parity and padding use up the quota.
Our first guess was that this alone explained the 91 s. It does not: one sender by itself took 27 s, in virtual time and on sockets. The test also had a neighbour who made a small call to the same guest every 100 ms. With her, the transfer's link broke in 3 runs of 3.

**The options.** Python clients sent 20 s worth of each quota through a real relay, beside such a neighbour, so 19 s is ideal. These are seconds, on a loaded machine. The drops also count four transfers with no neighbour.

| Over the quota, a datagram | Runs | 5,000 | 20,000 | 50,000 | 200,000 | Drops |
|---|---|---|---|---|---|---|
| Is dropped | 3 | Broke | 29 to 31 | 26 | 24 | 72,000 to 78,000 |
| Is dropped, and a small one needs room for a full one | 1 | Broke | 31 | 26 | 24 | 72,000 |
| That, and waits up to 50 ms | 1 | Broke | 27 | 33 | 24 | 13,000 |
| That, up to 250 ms | 1 | Broke | 24 | 23 | 22 | 2,300 |
| That, up to 500 ms | 1 | 32 | 24 | 21 | 21 | 1,300 |
| That, up to 1 s (`cb9da2bc`) | 3 | 28 to 29 | 23 | 22 | 21 | 660 to 870 |
| **Waits up to 1 s** | 4 | 27 to 29 | 23 to 24 | 22 | 21 | 450 to 670 |

The second guess was that small datagrams starve full ones, since they take each token as it comes. That would have been a fix of two lines, and it changed nothing.

**The choice.** Datagrams wait, so a quota looks like a slow line, which senders already handle. At most 128 kB wait for each guest each way, and 32 MB for a relay. The ticket is checked again when one leaves, so a revocation drops what waits.

**Costs.**

- While a transfer fills the quota, the neighbour's calls wait too. She made 27 to 40 in that time, where she made 230 to 290. Her slowest took 0.6 to 1.6 s, and once 8.5 s, at 5,000. Serving a guest's paths in turn would spare her, and was not built.
- A transfer still gets only 70 to 90% of a quota.
- At 2,000 bytes a second it got 63% in virtual time, and the results for other waits had no order. One link's probes can take 5,000, so a lower quota is now refused when its ticket is minted.

**Test.** `a_transfer_on_a_short_path_uses_four_fifths_of_any_quota` runs in virtual time, with no neighbour. With the policer it fails at 5,000 and 10,000.

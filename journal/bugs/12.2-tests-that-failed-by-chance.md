# 12.2 Six tests failed by chance

**Found by** CI, which refused a submission for `without_lease_at_delivery`, and then by a model that repeated the suites on a busy machine.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `without_lease_at_delivery` | 6 of 39 | The drill's workers raced with the pause, and on waking with the thread that ticks. | A timer's waker holds that thread through the pause, and the pause waits for that. |
| `without_fence` | 2 of 24 | The late delivery was as little as 0.08 s late, and the checker allows 0.05 s. | One more drill, whose message is 3 s late. |
| `with_every_rule_it_passes` | 2 of 24 | It shared its cores with 13 other clusters, issued its load late, and was invalid. | It runs before or after them, with the same load and limits. |
| `a_link_stays_on_tcp_while_only_small_datagrams_pass` | 18 of 30 | Dropping one case's nodes blocked the thread that ran another's relay. | The nodes are dropped after all three cases. |
| `hotspot_saturates_one_host_…` | 1 of 5 | The product: [8.10](8.10-overloaded-host-loses-ledger.md). | None to the test. |
| `a_thousand_nodes_behind_one_address_…` | 1 of 4 | Most likely the product: [10.10](10.10-first-dial-gives-up.md). A dialler whose datagram of round 8 was dropped tried again only as its lease ended. | None to the test. |

[checker-sabotage.md](../checker-sabotage.md) describes the two drills.

`cluster up` and `demo` also tried a port for TCP alone, and failed if it was taken for UDP. They now try both (`a_port_that_is_taken_for_udp_alone_is_not_free`).

**Cost.** 45 s more of CI.

# 4.241: a stop of the whole cluster lost messages on references that follow

**Cause.** A node with keepers assumed in `shutdown()` that one would serve its tenants. So it left references that follow open, and their holders accepted one-way messages until they had a break, or had searched for 15 s.

On the test network, a holder sent 50 messages a second while three nodes stopped. The lost ones were always the last, and she had their count.

| The three stops begin at, ms | Lost |
|---|---|
| 0, 0, 0 | 201 |
| 0, 20, 40 | 754 |
| 0, 400, 400 | 101 |
| 400, 0, 0 | 518 |
| All at once, by `close()` | 0 |

**Fix.** A node that has objects which follow first says that it is stopping, serves for the 0.5 s by which signals may differ, and asks the other members of each ledger that it serves.
References follow only if a majority stays, and one of those takes ledgers. Otherwise they are shut like any other, and no pass is made, since a holder who has one accepts messages while she searches. No answer in 2 s counts as stopping.

That left the last row but one. The keepers stopped first and found the home idle between two messages, so they left, and it could save no more. A node with such objects now always says that it has work, which keeps them for the same 0.5 s.

**Cost.** Such a stop takes 0.5 s longer, during which it serves.

**What is left.** A keeper whose signal comes over 0.5 s late, but before the holders have reached it, still leaves them searching. What they accept meanwhile is counted.

**Test.** `a_cluster_whose_nodes_all_get_a_signal_loses_nothing`.

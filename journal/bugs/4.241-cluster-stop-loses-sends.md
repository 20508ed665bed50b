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

**Stops in turn, fixed in 0.7.0.** A model testing real processes lost 97 to 168 messages in each of six runs, where 0.5.0 lost none. There were two causes.

- The second node to stop was a keeper that only voted. It left, the server could save no more, and holders went on accepting messages until its term ended.
- The second had just taken over, and no holder had reached it yet. So it had no followers, and left at once.

A member whose stop takes a ledger's majority now first has its server *pause*: a drain that shuts all senders and finishes their messages, and never cuts. They stay shut until the term ends, or for 10 s if the ledger keeps a majority after all.
A keeper that has just taken over counts as having work for 1.5 s, and waits that long before it stops or pauses.

| Option | Why not |
|---|---|
| A holder accepts nothing once she finds no node that can save | She finds that out late, and has lost what she accepted until then. |
| The server cuts, and ends its term | If a member comes back in time, nobody serves, or a new term takes messages just before the majority goes. |

That costs such a stop a drain, and up to 2 s to find that another member is down.
The test is `a_cluster_that_stops_in_turn_loses_nothing_in_any_order_and_with_any_gap`, in place of two that allowed the loss.

**Test.** `a_cluster_whose_nodes_all_get_a_signal_loses_nothing`.

## A holder who is slow to arrive

**Cause.** The 1.5 s were a guess at how long holders take. One who was cut off from the keepers for 3 s lost all that she had accepted. A home that had just been handed its ledger, a tenant's new home and `close()` did not wait at all.

**Fix.** The ledger knows who is coming: it records each cut's passes, and which have been shown. The last node that can serve now waits until all have been, or for the 15 s after which a holder gives up by herself. A stop that has a successor does not wait, since the passes go on to that.

**Cost.** A pass that is never shown, as a dead holder's, makes such a stop last until 15 s after its takeover. With none it is up to 1.5 s shorter.

**Test.** `nor_does_it_lose_those_of_a_holder_who_is_slow_to_reach_the_next_home`.

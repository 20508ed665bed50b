# 4.63: a stop or a move lost what a facet on another node forwarded

**Found by** a model testing stops and moves on real processes.

**How it showed.** At 100 one-way messages a second through a saved facet, each move lost about 10 and each stop about 50, with no fault. All reported success.

**Cause.** A forward travels as a call, so the hold parked it and the cut failed it. And it cannot be refused, so nothing stopped its first sender.

**Fix.** A forward of a one-way message counts as one, at its sender and at its host. Each session remembers whose messages have been forwarded in it.
When it is [shut](../shutting-senders.md), it shuts those senders' lanes to those facets, and says that it is done only when their messages have passed.

| Option | Why not |
|---|---|
| Only run forwards in the hold | Those that come after the cut are still lost, and a steady stream of slow ones keeps the host for ever. |
| Park them at the facet | They were made for a reference that is about to break, and their method cannot run again. |
| Shut the first sender's whole session | It refuses her messages to other objects. Two tenants with facets for each other would each wait for the other's answer. |

**Costs.** A one-way message at a facet takes three more locks and an allocation. A move takes a round trip to the first senders as well.

**What remains.** The Shut goes back one node, so a chain of facets on two other nodes still loses what passes after the cut. So does a sender's first message through a facet, if it meets the cut.
And a facet that holds a plain reference accepts messages after its target has gone. In each case the sender's reference breaks, and her `flush` fails.

**Tests.** In `durable/senders.rs`, `a_hold_runs_the_sends_that_a_facet_on_another_node_forwards` and `a_stop_has_the_senders_refused_whose_messages_a_facet_forwards_to_it`.

**A part is open.** Through two facets on other nodes, a model that reran the case still lost three or four messages in each move. Its expected failure is `grano-known-issues/examples/case/cases/move_loses_chained_forward.rs`.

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

**Chains.** At first the Shut went back one node, and a model that reran the case through two facets still lost three or four messages in each move. Now a shut lane shuts its own feeds, and a tenant that moves shuts those of its neighbours' facets.
In a ring of facets each lane would wait for the next, and keep it shut for ever. So a lane is shut apart for each count of hops that are left, and depends only on those with fewer. That ends after 16 nodes.
A sweep on real processes then lost messages that were on their way to a neighbour's answers. So a move first asks the senders of each neighbour that has held one of its objects. A dead one delays it by a lease, as does a dead sender of a facet.

A model testing that change found three faults in it.

| Fault | Cure |
|---|---|
| So that no liar could block a move, a node that awaited its facets was cut off after three leases. An honest folder with 40 s of backlog lost 20 messages of 20. | It gets the whole grace, since nothing tells it from a liar. The cost is that a liar makes a move give up, which names his node. |
| Each new sender to a facet was awaited too, so ten a second blocked the move, as in [4.70](4.70-new-holders.md). | Only those known at the Shut are. |
| A forward that opened its saved reference during the shutting then waited for its gates, in nobody's count. | It is counted once its promise settles, and the host asks an opener again. |

**What no fix can do.** Only a facet's method knows where a message goes. So a facet with a plain reference accepts one after its target has gone, and a sender's first one may meet the cut. Her reference then breaks, and her `flush` fails.
To break it as soon as the target goes would end a folder for one document's move, and to keep it shut would refuse her for ever. Through a saved reference, both messages [follow the move](4.67-dropped-reply-after-shut.md).

**Tests.** In `durable/senders.rs`, `a_hold_runs_the_sends_that_a_facet_on_another_node_forwards`, `a_stop_has_the_senders_refused_whose_messages_a_facet_forwards_to_it` and `a_move_waits_for_a_send_on_its_way_through_any_chain_of_facets`.

**That part stays a known issue,** together with messages on promises and dropped replies on plain references. Its expected failure is `grano-known-issues/examples/case/cases/move_loses_late_forward.rs`.

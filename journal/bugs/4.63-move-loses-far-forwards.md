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

## Two more cases

| Loss | Cure | Test |
|---|---|---|
| A sender's first message through a facet on another node | A holder that has facets passes the host's first question on to all its senders, and answers once their messages have passed. See `drain/first_forwards.rs`. | `a_move_waits_for_a_senders_first_message_through_a_facet_on_another_node` |
| A saved method returned a saved reference just before the Shut. Its reply left after its node had said 0, with a shut certificate, and its caller had messages on that answer. | The reference counts until the method's output has left, and such a certificate is open. | `a_move_waits_for_a_send_on_an_answer_that_is_held_for_a_save_and_names_its_object` |

The first waits 5 s at most, and goes back one node. Those senders are mostly strangers to the host: with no bound, any of them could prevent its move, which is [4.71](4.71-busy-facet-blocks-move.md).
It costs a move a round trip to them and a tick, or 5 s if one is dead or a facet is never idle. Nobody is refused or paused meanwhile.

## Why the rest cannot be fixed

A move breaks plain references, and an object that is not saved has no successor. So a message that comes to such a reference after the cut has nowhere to go. It is saved only if the cut waits for it, or if it is refused when it is sent.

- **A promise** on a node that holds nothing of the host's may settle there at any later time. The host cannot tell that run from one with no such promise, in which it must cut.
- **A facet** goes on accepting messages after the move, since only its method knows where they go. One that is sent during the move is as one sent just after.
- **A call whose reply is dropped** cannot be refused. News of the cut takes time to reach its sender, and a method that runs meanwhile loses its call. If that method is made to wait, it calls a broken reference instead, and loses calls that would have been in time.
  To undo it would read its object again, which drops the plain references in its unsaved fields: one listener's stop would reset a whole room.

A saved reference has none of these losses.

A sweep of 548 chains on real processes accepted 95,117 messages, and four chains lost some, all on a neighbour's answers. Three had gone on sending after the move began.
The fourth lost three messages of 100 kB, which are too large to be piped, and which were accepted before it. That move took 14 s, and a session was broken as overdue in that run. It has not been traced, and may well have a fix.

## Each now fails at its sender

No host can save those messages, but their senders can be told. [Each is counted on its reference](../senders-count-starts.md), and the sender's node logs and counts what nobody hears of.
The expected failure asked that the call run, which the section above shows to be impossible. Its scene is now `a_call_whose_reply_was_dropped_counts_as_one_way` in `durable/lost_sends.rs`, which asks for exactly one `not_started`. The promise and the facet are in `api/one_way.rs`.

**The three of 100 kB.** The guess was that the overdue session had lost them. A staged run needs no fault at all: a neighbour takes 50 ms or more to answer with the leaving tenant's object, and all three are lost.
A small message is piped, so it waits at the host, where the move sees it. A large one waits at its sender, on an answer of a tenant that stays and so is not shut. It is thus the first case above, a promise that settles after the cut, and all three now count as `not_started`.
The original run was not kept, so this is a cause that suffices, and may not have been its only one. The test is `large_messages_on_a_neighbours_answer_start_or_are_counted`.

## Reopened, and fixed in 0.7.0

**Found by** a model that read the tests which had been turned round, and ran their cases on real processes. With no fault, a move lost ten forwards of ten though their target followed, and any message that was on a promise or at a facet for over 4 s. 0.5.0 lost neither.

**Causes.** A forward behind a gate goes on an import that does not follow. `Forward::route_later` chose that before it waited for its turn, for room and for a takeover. And every wait for such messages had a timer.

**Fix.** The route is chosen again if the target has moved during a wait. A one-way forward that its target's host is not waiting for waits the move out. [A move waits for a fixed set](../a-move-waits-for-earlier-messages.md) with no timer.

**Tests.** `durable/waiting_forwards.rs` and `durable/late.rs`.

**Cost.** [4.41](4.41-stuck-send-keeps-ledger-away.md) is back. Messages outside the set are still lost and counted, for the reasons above.

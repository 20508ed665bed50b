# 4.78: a sharer's move or stop dropped what her guests had sent to other nodes

**Found by** a model testing stops and moves on real processes.

**How it showed.** Alice fetched Dave's journal out of Carol's folder, and sent it 200 one-way messages. Carol was then moved, which succeeded at once, and Dave saved 3.

**Cause.** The cut closes a tenant's gates wherever they are held. A drain waited only for its own node's messages behind those.

**Fix.** The shutting goes on to each node that holds such a gate, as ShutGate. That node shuts the lane of each export behind it, and says when all that they had accepted has started. A saved reference in such a lane waits, and follows the move.
The leaving node does the same for its other tenants' objects, where a far sender had lost 27 messages in each move.
See `drain/shares.rs`. A holder that does not answer makes a move give up, which names it, and counts as one in a stop.

| Option | Why not |
|---|---|
| Shut those senders' whole sessions | It refuses their messages to Dave's other objects. |
| Let the gate stay open after the cut until the backlog has gone | A revocation at the new home could not end it. |

**What failed.** A test had a neighbour refused while his session was slow for a moment, since the drain's list of gated sends was from its start. It now makes a fresh one before it shuts.

**Costs.** Such a move takes two round trips more, or a lease beside a silent holder, and each holder looks through all its exports. Carol's own senders stay shut while Dave works. A one-way message through a held gate is counted there, and each `get` takes one more lock.
A reference that is fetched or handed on during the move can still lose what is sent on its promise, as in [4.63](4.63-move-loses-far-forwards.md).

**Tests.** `a_sharers_move_or_stop_waits_for_what_her_guests_have_sent_to_another_nodes_object` and the next, and `a_sharers_move_shuts_her_guests_out_of_a_neighbours_object_before_it_cuts`, in `durable/senders.rs`.

The short audit then reported 15 of these refusals as needless, 18 s before a hand-back. It allowed them for a tenant's move, and now does while a keeper serves the gate's ledger too.
That is wider than the manual for as long as the home is down, since no try is recorded.

# One table for what a message is owed

## The problem

"Would anybody hear if this were refused?" was answered by `accepted`, `Claim`, `Footing`, `is_relayed`, `is_passed_on` and `is_unheard`, and combined in four different definitions of `must_go`. Two of those walked the responder's wrappers, each with its own list. Bugs 7.15, 9.19, 7.27 and 7.32 were each a place that had combined them differently.

## The design

Each use was listed, with what it allowed. They came to seven kinds of message and seven reasons, and one bit for whether the sender has been told that it is queued. `proto/duty.rs` is that table. A message gets its row when it is made, and questions, piped messages and receipts keep it.

| Option | Verdict |
|---|---|
| One ordered level, from "may be refused" to "never" | It does not fit. An OCapN call may not be shed but may meet a full inbox, and a guard's fence is the other way round. |
| One reason for all room | An accepted call is spared at its link, but can be refused at a local inbox. Sparing it there too would let calls that are piped on local promises fill an inbox without bound. So those are two columns. |
| Keep it in the responder | A one-way message has none, and the endpoint had to ask the vat about each caller. |

Making the table showed three cells that nobody had chosen, which changed:

- A saved method's call whose reply was dropped counted as a one-way message for a stop, but could be refused for room, in silence. It now has the one-way row.
- An OCapN call that came by way of another node gave its method 16 calls that nothing could refuse, while one on the same node did not. The wire had one flag for "relayed" and for "passes a one-way message on". It now says which.
- If another node refused a call that passed a one-way message on, only the session to that node broke. A facet that opened its ticket again would have gone on past the gap. Now the message's own reference breaks too.

## Breaking a reference on the same node

A neighbour's reference has no session. Each one that is passed to a neighbour is an allocation of its own, so that is what breaks.

A flag in it was tried first. `a_million_of_another_nodes_objects_are_listed_through_a_share` then took 955 MiB, over its limit of 950. So the holder keeps the few that have broken, by address.

A peer's reference to its own object is the object itself.

| Option | Trouble |
|---|---|
| Break it | The object is dead to its whole peer until a restart, with no ticket to open again. |
| Refuse the call, as before | That is 7.27. |
| Queue the call, and hold the node's later messages to that object until it is answered | Chosen. Nothing is lost, and a synchronous method stays within one call of the quota. Methods that are already running are not held, so a peer's own code can pass its budget that way. |

**Cost.** A queued message is one word longer, for the object that sent it. No time was measured.

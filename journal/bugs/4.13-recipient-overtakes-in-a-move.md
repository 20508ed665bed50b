# 4.13 In a stop or a planned move, a recipient overtook its giver

**Found by** the project's audit, with seeds 701 and 702: 31 `HandOffOrder` violations, and two of `BrokenStaysBroken`. A model testing the core found it too.

**How it showed.** Alice wrote to a document that a keeper was about to hand back, and passed it to Bob on that keeper. His messages ran and were saved.
Hers ended with her reference, up to 10 s later. Once, both ran in the wrong order. And a guarded listener said that it had broken, 12 ms before two of its calls started.

**Cause.** A barrier only puts the recipient's messages behind the giver's in the object's queue. A stop or a move then sets other nodes' messages aside and lets the node's own go on,
and what it set aside held up only its own sender. When the leadership ended, newer messages also started ahead of those, and so did the empty call by which a guard learns that its earlier ones have started.

**Fix.** A message that may start first lets in all that were held for its object. Once nothing may start, a held message holds up everyone else's to its object, as one that waits for a lease does.

Holding the recipient's messages too would lose one-way messages that the node has accepted. The queue cannot tell which references were passed, so this applies to all.

**Tests.** `a_stop_or_a_move_lets_no_recipient_pass_its_givers_messages` and `what_a_move_has_held_is_not_passed_as_it_ends`, in grano-vat's `strangers`.

**Cost.** An object that the node itself still calls goes on serving other nodes, so a stop can take longer and may cut such a method short. Each time, the peer's held messages are searched once.

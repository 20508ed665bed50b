# A planned move of a ledger dropped accepted sends

A model testing the fix of [4.2](4.2-saved-changes-lost-their-messages.md) found it. A saved account paid a slow shop with one-way sends while a keeper served it. The home returned: 100 were debited, and 25 arrived.

The keeper removed the peer at once. That broke its sessions, and the shop's node dropped what had not started. A drain had the same fault within the node: the lease ended first,
and with it the gates of payments that waited at another saved object.

- The ledger now gives notice of a hand-over. Under the lease, the objects finish their work as a stopping node's do (`moving.rs`).
  `a_move_either_way_first_works_off_the_messages_between_saved_objects` shows it.
- A peer that leaves a keeper is removed at once, but each session with one-way messages stays until the other side answers Flush (`flush.rs`).
  `a_keeper_that_hands_a_peer_back_delivers_what_it_had_sent` shows it, with the peer coming back meanwhile.

I rejected waiting for other nodes before the hand-over, since one stuck listener would then stop every tenant. Reviving a peer that comes back would mend references that have been seen to break.

Cost: two frames. Other nodes' calls wait for the local backlog, for up to 10 s behind a saved `&mut self` method, and `drain` takes as long. A peer that comes back cannot talk to a peer that
its earlier self is still delivering to. After ten minutes the rest is dropped. Messages from other nodes that wait at a moving object still end with their reference.

# A held send missed the move of its target's ledger

A model testing the core found it. A saved object of a keeper's own ledger sent one-way to a guest's object on the same node. The send was accepted and held for the sender's save, and the guest went home meanwhile.

A move waited only for the output of its own ledger. A held one-way message now carries an errand of its target's tenure, taken under the lock that admits it and kept until it is queued.
`a_move_waits_for_a_send_that_is_held_for_another_ledgers_save` shows it.

Cost: a move can wait for another ledger's save. After 10 s it is put off ([4.19](4.19-gate-ends-before-its-sends.md)).

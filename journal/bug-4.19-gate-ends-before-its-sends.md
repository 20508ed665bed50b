# A stop or a drain ended a gate before the sends behind it had started

A model testing the clients found it. A tenant got another node's object out of a ticket of its own node, and sent it 100 one-way messages. After a SIGTERM or a drain, about 4 had run.

The other node holds the ticket's gate, and refuses what still waits once that closes. The ledger was handed over first, and the links were flushed afterwards.
Both now send Flush before the hand-over (`gated_sends.rs`). A sender cannot tell which imports are behind a lent gate, so it asks in each session with a node that holds any.
It asks only about what was accepted by then, or a steady sender would use up all the time.
`a_stop_or_a_move_delivers_the_sends_that_wait_elsewhere_behind_a_gate_of_its_ledger` shows it.

Cost: a slow or stuck listener on such a node holds up the hand-over, within a stop's 40 s, and for 10 s in a move.

## Still open

What has not started by then ends with its reference, which breaks. The ledger serves nobody during this wait, so with no limit one listener could stop every tenant ([4.8](bug-4.8-hand-back-drops-sends.md)).
A whole fix needs a gate that admits its queued messages after its tenure has ended, and that the successor can still revoke. That was not tried.

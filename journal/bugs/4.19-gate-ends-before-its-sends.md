# A stop or a drain ended a gate before the sends behind it had started

A model testing the clients found it. A tenant got another node's object out of a ticket of its own node, and sent it 100 one-way messages. After a SIGTERM or a drain, about 4 had run.

The other node holds the ticket's gate, and refuses what still waits once that closes. The ledger was handed over first, and the links were flushed afterwards.
Both now send Flush before the hand-over (`gated_sends.rs`). A sender cannot tell which imports are behind a lent gate, so it asks in each session with a node that holds any.
`a_stop_or_a_move_delivers_the_sends_that_wait_elsewhere_behind_a_gate_of_its_ledger` shows it.

## A backlog of over 10 s

A move gave those 10 s, since the ledger serves nobody meanwhile. So did a send that was held for another ledger's save ([4.15](4.15-held-send-misses-a-move.md)). The rest was lost.

Now the move is put off (`postponing.rs`). The ledger serves again, and starts afresh once those messages have gone. A session that was behind takes no new one-way message until the move is over, or it might never catch up.
Flushed is now said once the messages that came before the Flush have started. It waited for a moment with none at all, which steady calls to a busy object never leave.

Tests: `a_move_serves_on_while_another_node_works_off_what_is_behind_its_gate`, `a_move_waits_for_a_send_that_is_held_for_another_ledgers_save` and `a_move_does_not_wait_for_the_calls_that_keep_such_a_node_busy`.

The first try waited for up to a minute before it stopped the work. A fast sender's backlog only grew in that minute, so more was lost than before.
A gate that admits its queued messages after its tenure has ended would need no wait. Its successor must still be able to revoke it, and that was not tried.

**Cost.** A slow or stuck listener on a node that holds any gate holds up a stop's hand-over within its 45 s. It puts a move off for up to ten minutes, with 10 s of no service before and after, and its session's one-way sends are refused meanwhile.
What has not started after ten minutes is dropped, as it is for a peer that has moved. A node that runs 0.2.0 still says Flushed late.

## A second session

A move was put off only once for gates, since each try shuts the ledger for 10 s ([4.36](4.36-move-never-ends.md)). Another session that fell behind meanwhile got only those 10 s.

It is now put off again whenever that lets it refuse more: the sends of a session that was not behind before, or else those on promises. So the tries are finite, and still end after ten minutes.
`a_move_is_put_off_again_for_a_second_session_that_falls_behind_its_gates` shows it. Each further try costs 10 s or more of service.

## Still open

A session can fall behind again while all that is refused, by calls whose replies were dropped. More tries would only repeat 4.36.

A send on a promise that none of the ledger's peers has sent on, asked for or must answer gets 4 s. `move_ends_neighbours_send.rs` shows that.
Until it settles, nothing tells it from a send that has nothing to do with the ledger. To wait for all of those was tried, and under load no move ended (4.36).
To make them finite, a move would have to refuse every tenant's sends on promises, and any one of them could then hold it up ([4.41](4.41-stuck-send-keeps-ledger-away.md)).

**Since closed,** when [a stop came to count its work](../a-stop-counts-its-work.md).

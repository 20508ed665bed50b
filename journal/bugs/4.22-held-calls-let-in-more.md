# 4.22 A stop under load served on for 40 s, and then dropped credits

**Found by** a model testing the fixes of stops and moves.

**How it showed.** Two saved accounts paid each other one-way under steady calls from another node. `shutdown()` served on for 40 s, and then dropped 48 to 256 credits of acknowledged debits. A move did the same after 50 s.

**Cause.** The fix of [4.13](4.13-recipient-overtakes-in-a-move.md) let in all the held calls to an object once one of the node's own messages was behind them. Those sent more, which let in more.
When time ran out the node still took new messages, so there were always some in its queues to drop.

**Fix.** A stop or a move waits for a set of messages, and now keeps that finite in three ways:

- A message from this node lets in what had come before the cut. It lets in a later one only if the object has since been given to this node behind that: in an answer, or in a call that has started (`cut.rs`).
- In a move, an object that stays may not pass other nodes' calls on to one that moves, after the first 4 s.
- Before it gives up, it refuses every new message and works off the rest. So a circle ends at a sender who is told.

Letting in only what came before the cut would have been simpler, but an answer can bring a reference behind newer messages. Counting every hand-off does not end if the held calls themselves carry the accounts.

**Tests.** `durable/payments.rs` checks that no money is lost, with five ways to reach a payee and two to pay, through a stop, a drain and a hand-back. Staged:
`a_stop_or_a_move_lets_in_a_newer_message_only_behind_a_gift_that_has_arrived`, `a_circle_is_ended_by_a_refusal_and_not_by_a_loss` and `an_object_that_stays_does_not_hold_up_a_move_by_passing_other_nodes_calls_on`.

**Cost.** A stop's first step can take 45 s, where it took 40. Each queued message takes 8 bytes more.
If each call fetches the payee from the very peer that makes the calls, every answer does let in more. That lasts until the refusals begin ([4.33](4.33-answers-let-in-more.md)).

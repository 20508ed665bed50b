# 4.61: a move refused a bystander's send on a promise that had worked

**Found by** the audit, and by a model's outside check.

**How it showed.** A holder had a call answered through a promise. Her next one-way message on it was refused as `Overloaded`, for a move that she had nothing to do with.

**Cause.** A forced lull refuses sends on pending promises. A piped call's reply can come before the lost answer that it was piped on, so such a promise can be pending though it works.

**Fix.** A promise through which a call has returned is exempt from warnings and forced lulls, but not from a host that has shut its session. The audit's excuse for a move's refusals is gone.
A first form of this took any piped call that had vanished for an answered one, and skipped the leaving host's own warning, which widened [4.60](4.60-cut-guessed-silence.md).

**Promises whose host is known.** An open, a saved reference and a hand-off can settle only on one peer. If that is on another node, a move now neither waits for their messages nor refuses them.
They still count if the leaving tenants have named a gate to another node, since the object may be behind it, or if that peer comes to this node meanwhile. See `drain/known_hosts.rs`. Each open costs an allocation more.
The tests are `a_move_neither_awaits_nor_refuses_a_neighbours_sends_on_opens_and_hand_offs_that_lead_elsewhere` and the next in `durable/bystanders.rs`. A lull is also no longer forced while a holder is silent.

**What remains.** A forced lull still refuses sends on other promises that have not worked yet. Beside a stream of those that always overlap, a move must refuse one, lose one or never end, since any may settle on an object that moves.
[A move waits for a lull](../a-move-waits-for-a-lull.md) has the rules that were tried.
Two more fail by reasoning. To spare promises whose node holds nothing that moves loses a message if that node fetches the object from a third. To need no lull when nobody holds anything is safe, but helps only a tenant that nobody uses.

**Test.** `a_forced_lull_spares_a_promise_whose_answer_is_lost_once_a_call_on_it_has_its_reply` in the simulator's `races/promises.rs`.

**Closed.** [A move no longer waits for a lull](../moving-without-a-lull.md), so it refuses none of these. The tests are now in `durable/late.rs`.

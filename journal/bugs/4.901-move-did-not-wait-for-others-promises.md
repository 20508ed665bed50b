# 4.901: a move did not wait for another node's promise, or for a message on its way to a neighbour

**Found by** a model comparing the manual with `durable/late.rs`, and then on real processes.

**How it showed.** The manual said that a move waits 4 s. It ended in 0.1 s, and a message that was 2.5 s late was lost.

**Cause.** A move looked only at its own node's promises, and had stopped asking its neighbours' senders.

**Fix.** A holder's first answer now waits for the messages on her promises and answers. A neighbour who holds a leaving object asks her senders as a holder elsewhere does. See [the design](../a-move-waits-for-earlier-messages.md).

**Tests.** The first in `durable/late.rs`, and `a_move_waits_for_a_first_send_on_its_way_to_a_neighbour_who_holds_its_object`.

**Cost.** A neighbour's reference takes a lock when it is made and when it is dropped. A dead client of such a neighbour delays a move by a lease.

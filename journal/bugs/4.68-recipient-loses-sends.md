# 4.68: a move loses the messages of a peer who was just handed the object

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** Bob, 300 ms from Carol, was handed her document and sent 20 lines. She then moved. None started, and nobody counted them.

**Cause.** A host asks only the sessions that hold its objects. The giver says nothing of the certificates that she has issued.

**Fix.** She now [counts them for the host](../shutting-senders.md#who-must-answer), also when she leaves, and the host waits for each recipient. Those that she makes once she is shut take no one-way messages.

**Costs.** A certificate is a byte longer, and is counted at both ends. One that is never redeemed, as when its message is refused, delays a move until it is a lease old.

**Tests.** In `durable/newcomers.rs`, `a_stop_waits_for_a_recipient_who_has_yet_to_reach_it` and `a_reference_that_is_given_during_a_hold_takes_no_one_way_message`.
The simulator's `every_accepted_send_starts_though_the_object_is_handed_on_throughout` counts accepted against started messages, with pauses of up to 3 s, round trips of up to 600 ms and 10% loss.

# 4.60 A stop or a move lost other nodes' accepted messages

**Found by** CI, which once counted 456 of 458 sends. A model reviewing stops traced it.

**How it showed.** As three processes, a move lost 10 to 17 messages when its host was paused for 400 ms, and returned `Ok`. A stop lost two with no fault, at a round trip of 300 ms, and reported nothing.

**Cause.** The host never learnt that its senders had stopped. Its warning lapsed after 200 ms, so a late tick opened them again. And it took 100 ms of silence for consent.

**Fix.** [A host shuts its senders](../shutting-senders.md), and cuts only on their word. Both timers are gone. That page has the options and the costs.

**Tests.** `races/stops.rs` in the simulator counts accepted against started messages in 200 stops and moves, with pauses of up to 3 s, round trips of up to 600 ms and 10% loss.
`durable/senders.rs` has a send that waits for a save, and a reference that a drain has ended. `strangers/senders.rs` has senders that lie.

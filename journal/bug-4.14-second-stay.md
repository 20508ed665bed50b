# 4.14 A peer that came back to a keeper lost its sends

**Found by** a model testing the core library. It is partly fixed.

**How it showed.** A home was drained twice while a slow receiver still had messages from the peer's first stay at the keeper. The peer's sends on an `open` were accepted, and 254 of 682 were dropped.

**Cause.** Two peers have one session on a link, and the peer's earlier self holds it until its messages have started ([4.8](bug-4.8-hand-back-drops-sends.md)).
The new self was told that the peer was absent, so its open gave up after 15 s, with the sends that waited on it.

**Fix.** That refusal has its own error, and a search does not end while it meets that one.

**Test.** `durable/handing_back.rs`, `an_open_by_a_peer_that_is_back_outlasts_its_old_messages`.

**Still open.** The two cannot talk meanwhile. If the peer leaves again first, the keeper waits 30 s for sends on promises and then drops them. `second_stay_drops_send.rs` is meant to show that, and has yet to be run.
The cure is a second session for the same two peers, which changes the protocol. Giving the old session to the new self would not do, since its imports' handles belong to a removed peer. Neither was tried.

**Cost.** Such an open can take ten minutes, where it failed after 15 s.

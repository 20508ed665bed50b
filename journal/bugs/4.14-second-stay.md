# 4.14 A peer that came back to a keeper lost its sends

**Found by** a model testing the core library.

**How it showed.** A home was drained twice while a slow receiver still had messages from the peer's first stay at the keeper. The peer's sends on an `open` were accepted, and 254 of 682 were dropped.

**Cause.** Two peers have one session on a link, and the peer's earlier self held it until its messages had started ([4.8](4.8-hand-back-drops-sends.md)).
The new self was told that the peer was absent, so its open gave up after 15 s, with the sends that waited on it.

**First fix.** The open went on asking. The sends were still dropped if the peer left again, and it caused [4.23](4.23-open-and-flush-wait-for-each-other.md).

**Fix.** The new self takes the session over, with the old messages in it (`rejoin.rs`). It is still another peer to the vat, so nothing that has broken is mended.
What a break would have ended is ended row by row: the receiver's calls and references at once, and the old self's once its messages have started.

Rejected: a second session for the same two peers, which changes the protocol. Another key for the new self, which changes its objects' identities. Steering a move away from such a keeper, which a takeover cannot do.

**Tests.** `a_peer_that_is_back_sends_behind_its_old_messages_and_may_leave_again`, and `a_receiver_reaches_a_peer_that_is_back_and_only_the_old_references_break`.
The first replaces a test that required the open to wait.

**Cost.** One pass over the link's exports for each such session. The old messages no longer have a limit of ten minutes while the peer stays.
An object of the old self that one of them carries arrives broken, and a reference that answers one of its calls meanwhile belongs to the new self.

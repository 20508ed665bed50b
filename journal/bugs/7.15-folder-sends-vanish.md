# 7.15: one-way puts through a folder vanished

**Found by** a model testing the clients.

**How it showed.** A client sent 4,000 one-way puts through a stock folder while a colleague kept the share busy. Over 600 from the middle were never stored, and a later call succeeded.

**Cause.** The folder passed each on as a call, which the share shed. The error went to a reply that nobody awaited. Any facet that forwards had the same hole.

**Fix.** A message that cannot be shed passes that on to the calls that its method makes, through any number of facets and to any node. The first of them to its own peer is not refused for a full inbox either, since it takes the message's place.
The folder's `put` also waits for the share to be ready, which slows its sender.

**Cost.** Such calls wait however long the queue is.

**Test.** `a_one_way_message_that_facets_pass_on_is_not_shed_behind_them`, in `crates/grano/tests/api/truth.rs`.

## At a quota

That left every refusal for want of room: another tenant's or node's inbox, a full link, the quota of running methods, and a saved facet's held call. An expected failure lost 24 of 40 messages at the first.

**Fix.** The first 16 calls of a method that serves a one-way message, or a call that passes one on, are treated as that message would be (`vat/claim.rs`). This node queues them whatever is full.
If another node refuses one as overloaded, the caller breaks that session, and the host starts nothing later until it knows that the refusal was heard.
Each counts in its own peer's inbox until it is answered, so a flood fills that and is stopped where it comes in: at a local sender, or by the break of a remote one's session.

| Considered | Why not |
|---|---|
| Pause the facet until its target has room | It deadlocks if the target is waiting for a call to the facet. |
| Break the first sender's session at the refusal | A local sender has none, and later messages may be past the first facet already. |
| Let the far host break the session | The wire's one flag also marks OCapN calls, whose clients share a session. A second flag would end rolling upgrades from 0.2.0. |

**Cost.** An allocation and two commands for each such call. A holder who floods a facet in front of a stuck object can fill its peer's inbox.
A method that would have handled `Overloaded` from another node sees a break instead. If the datagram with the break is lost, later calls may start before it is sent again, but none of them is answered.

**Tests.** The five in `crates/grano/tests/api/forwarded.rs`, which all failed before.

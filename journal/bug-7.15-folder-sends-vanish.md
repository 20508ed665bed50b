# 7.15: one-way puts through a folder vanished (partly fixed)

**Found by** a model testing the clients.

**How it showed.** A client sent 4,000 one-way puts through a stock folder while a colleague kept the share busy. Over 600 from the middle were never stored, and a later call succeeded.

**Cause.** The folder passed each on as a call, which the share shed. The error went to a reply that nobody awaited. Any facet that forwards had the same hole.

**Fix.** A message that cannot be shed passes that on to the calls that its method makes, through any number of facets and to any node. The first of them to its own peer is not refused for a full inbox either, since it takes the message's place.
The folder's `put` also waits for the share to be ready, which slows its sender.

**Cost.** Such calls wait however long the queue is. Another tenant's or node's full inbox still refuses them, and so does a saved facet's, as it holds the call: the method gets that error.

**Test.** `a_one_way_message_that_facets_pass_on_is_not_shed_behind_them`, in `crates/grano/tests/api/truth.rs`.
The expected failure `forwarded_send_refused` shows what is left: 24 of 40 messages are lost at another tenant's full inbox.

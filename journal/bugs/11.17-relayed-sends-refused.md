# 11.17: OCapN one-way messages to a slow object on another node were lost, and a goodbye hid that

**Found by** a model testing the clients.

**How it showed.** A client sent 10,000 one-way messages through one node to an object on another, which took 2 ms over each, and said goodbye. About 4,200 ran. The connection closed with no `op:abort`.

**Cause.** A session cannot see the progress of an object on another node, so after 2 s it read on. The link then refused a message because its host was behind, as it would for a sender that can wait for `ready`.
The session noted the gap, but read the goodbye before it had told of it.

**Fix.** A link refuses a relayed one-way message only for want of memory. A session that has a gap answers a goodbye with `op:abort`, and logs the reason.
Measuring the far object's progress would not do: credit comes back in lumps, which can be many seconds apart.

**Cost.** Such messages can wait at the link up to `waiting_bytes_per_session`. Beyond that the session is aborted, which is part of 11.16.

**Tests.** `one_way_messages_that_go_on_to_a_slow_node_are_not_refused` and `a_goodbye_does_not_hide_that_a_one_way_message_was_refused`, in `grano-ocapn/src/tests/pressure.rs`.

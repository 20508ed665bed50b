# 11.16: plain reading can get an OCapN session aborted for memory

**Fixed for objects on the endpoint's node, and otherwise a limit that costs only the calls beyond it.** Found by a model testing the clients.

**How it showed.** A client that asked for 60 files of 7 MB at once was aborted after about 40. Of 170 idle clients that had each read one such file and not yet released the answer, 18 were aborted.

**Cause.** Nothing held a foreign caller's calls back while its replies piled up. Old answers were trimmed only when their own session got a new one.

**Fix.** A session that is short of memory trims its answers. Its calls wait at their objects while its large replies that have yet to leave take an eighth of its memory. To stop reading would not be enough, since the small calls are all queued before the first reply exists.

Nobody else may wait for a client to read. So a call goes on if its object has been passed on behind it, if a promise has, or if the node is stopping or moving that object.

**Cost.** Each message of a foreign peer takes its session's lock twice more, and each reply of over 1 KiB an allocation.

**Tests.** `a_peer_s_calls_wait_while_its_replies_pile_up` and `idle_peers_that_each_hold_a_large_answer_keep_their_sessions`. The script that showed the first case passes.

**On another node.** Calls to another node's object have all left before the first reply comes, and the endpoint takes replies as fast as that link brings them. All its clients share the link, so it cannot be slowed for one.

So a reader that is behind, and whose session is three quarters full, loses further large results instead. Each such call fails as a native one does whose host has no room for its reply, and says to ask for fewer at once.
`a_slow_reader_of_another_nodes_object_keeps_her_session` fails without that.

**Not built: slowing the far host.** Messages now [name their party](../parties-at-far-hosts.md), so the host could count a party's large replies until the relay said that they had left. But a lane stays in order, and nobody may wait for a client to read.
The count would have to give way to any other caller of that object, to a hand-off, a one-way message, a full window and a stop. And methods that answer later have all started before the first reply exists.
It would help only a lone reader, and this limit would be needed all the same.

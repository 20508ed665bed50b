# 11.56: a move cut off what an OCapN peer still had on its line

**Found by** a model trying to break the clients' fixes.

**How it showed.** Of 400 one-way messages on a slow line, only a few ran once another tenant had moved.

**Cause.** The session's end waited only for messages that the node had read.

**Fix.** It first awaits a pong, which comes behind all that the peer had queued. The cost is two round trips, and the time that its backlog takes.
The proxies break later too, so a peer that has stopped reading keeps them for up to the 30 s of silence.

**Test.** `it_starts_what_is_still_on_the_peer_s_line`.

# 11.20: an OCapN fetch failed in a short outage of the keepers

**Found by** a model testing the clients.

**How it showed.** Both keepers paused for 3.7 s. A fetch near the end of that failed at once with "not delivered", and so did the messages piped on it. A native open waited.

**Cause.** A host without its lease declines an open, so that the opener can ask the keepers. `Peer::open_here` asks once, and nobody else.

**Fix.** It makes a request of its own, which waits for up to 8 s while the term goes on without its lease. A node that has no term still declines at once, and so it does to callers on other nodes.

**Cost.** A fetch at a home that is cut off can take 8 s to fail.

**Test.** `a_fetch_waits_out_a_pause_of_the_keepers`, in `grano-cli/tests/cli/ocapn.rs`.

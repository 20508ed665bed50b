# 11.2: plain use aborted OCapN sessions

**Found by** a model testing OCapN clients.

**How it showed.** Endo was cut off after 428 reads of a 1 MB document. A burst of 15,000 lines to a slow subscriber ended its session, and so did a transfer at 3.6 kB/s.

**Cause.** Every result was kept until JavaScript collected its promise. Reading paused for 2 s at most, and one-way messages were then shed. Messages of just under 64 KiB put 128 KiB between pings.

**Fix.** Plain data that the peer has been sent is kept only up to a quarter of the session's budget, oldest out first. Reading stays paused while the object makes progress, with pings so that we do not seem silent. Fragments are cut to end at each ping. The costs: a very late message to such an answer fails, and a slow object holds up its sender's other messages for longer. Endo itself could not be installed, so a script imitated its late releases.

**Tests.** `crates/grano-ocapn/src/tests/pressure.rs`, and `pings_are_never_more_than_a_fragment_apart` in `netlayer/frames.rs`.

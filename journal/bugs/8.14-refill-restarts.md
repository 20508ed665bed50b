# 8.14 A refill on a slow disk began again for ever

**Found by** a model testing the operator's tools.

**How it showed.** An emptied member of an idle 200 MB ledger, whose syncs took 400 ms, received 1,185 MB in two minutes and was still catching up. At 800 MB, 150 ms was enough.

**Cause.** The store holds writes back while it flushes. That outlasted the 3 s limit for a piece of the snapshot, so the leader began a new transfer, which met the same stall.

**Fix.** The leader offers a piece that has timed out again, for up to a minute, while the same process of the member answers. The member remembers its latest answer, also for the last piece, and repeats it.
A longer limit alone would have made every lost piece cost that long.

**Cost.** A stall sends one piece again every few seconds. One of over a minute still begins the transfer again.

**Test.** `grano-ledger/src/sim/slow.rs`, `a_refill_ends_though_each_piece_waits_six_seconds_for_the_disk`.

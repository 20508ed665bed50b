# 10.8: beside a transfer, Cubic gets 6% of a short queue

**Found by** [the work on congestion](../congestion.md#left). It is open.

**Cause.** A loss counts as congestion only with a queue to show for it, or above a fifth. A queue of 2 ms does not stand out from the jitter, so grano goes on while Cubic backs off.

**What was tried.** Nothing was built. Backing off at less loss would slow every link on a lossy path. A fix must tell the two apart, perhaps by whether losses fall after a cut.

**Test.** The expected failure `cubic_starved.py`.

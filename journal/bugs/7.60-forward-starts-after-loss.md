# 7.60: forwards start after a lost one has broken their reference

**Found by** a model trying to break the fix of 7.55.

**How it showed.** A facet had two targets, and the first one's node was killed. Alice's reference broke at 10 s. At 25 s her messages started at the second, which had been busy.

**Cause.** A loss ends one export, but a [mandate](../mandates.md) is the session's.

**It is open.** No fix was tried. It needs a mandate for each export, and a Gone that waits for its withdrawal.

Its expected failure is `grano-known-issues/examples/case/cases/forward_starts_after_loss.rs`.

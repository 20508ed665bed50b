# 2.63: trying out a backup breaks the real nodes' references

**Found by** a model testing the operator's tools.

**How it showed.** A backup of a busy node held posts that had just been delivered. The manual's drill sent them again, and the live references between the two real nodes broke.

**Cause.** That of 2.62. The copy dials with the real node's key, which the receiver takes for a restart.

**Fix and test.** Those of [2.62](2.62-drill-pays-twice.md). The copy sends no packet at all.

# 11.49: JavaScript's slice overruns by a step for each promise on the way

**Found by** a model trying to break the clients' fixes.

**How it showed.** Sixteen concurrent calls went through two async helpers, and each was followed by 1.5 s of work. Seven steps ran back to back, and all references broke.

**Cause.** `Pace` wakes one caller in each microtask, so as many are woken as the chain is deep before the clock shows any work.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_slice_overruns.py`.

# 11.49: JavaScript's slice overruns by a step for each promise on the way

**Found by** a model trying to break the clients' fixes.

**How it showed.** Sixteen concurrent calls went through two async helpers, and each was followed by 1.5 s of work. Seven steps ran back to back, and all references broke.

**Cause.** `Pace` wakes one caller in each microtask, so as many are woken as the chain is deep before the clock shows any work.

**Fix.** `Pace` is gone. Each waking has its own pass of the event loop, so the depth of a chain no longer matters. See `../clients-serve-between-steps.md`.
Many waits for one reply shared a promise, and so were one waking. Each now has its own.

**Tests.** In `loops.ts`, for Node and Chromium: "replies that pass through helpers", "many waits for one reply" and "items whose work is not awaited".

# 7.62: a break leaves a gap among forwards to different objects

**Found by** a model trying to break the fix of 7.55.

**How it showed.** Its review saw that the fix had narrowed the promise to one object. The promise has its old words again.

**Cause.** A break now drops a forward that waits at a busy target, though a later one has started at an idle target. It used to start late instead.

**It is open.** Once her second forward has started and her link is cut, the first must start late, or never, or her break must wait for a busy object that she cannot hear from. So keeping both promises takes holding each forward until her earlier ones have started at other objects.

**Failed attempt.** That hold was built, behind one-way forwards, in `Trail::ahead_of`. The 70 tests of facets and forwards in `tests/api` passed. But it deadlocks with no fault: a document awaits Alice, her message waits at it, and she calls a second document through the same facet. `a_busy_target_may_await_a_later_forward_to_another` shows that, so the hold was taken out. A limit on the wait would either refuse good messages behind a slow object, or leave the gap.

**7.55 stays fixed.** Undoing it would let forwards start after a break through every facet. This gap takes several targets, leaves each object's own messages whole, and comes with a break.

## Fixed in 0.6.0

The hold is back, as [one target at a time](../one-target-at-a-time.md). The test that had ruled it out asked for her second message to start before her first, so it was deleted.

**Tests.** `a_break_leaves_no_gap_across_targets`, `a_forward_waits_for_its_own_caller_s_earlier_ones_to_start_and_not_to_end`, and the simulator, which now checks order and hidden refusals across targets.

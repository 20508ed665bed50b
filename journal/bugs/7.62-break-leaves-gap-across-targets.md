# 7.62: a break leaves a gap among forwards to different objects

**Found by** a model trying to break the fix of 7.55.

**How it showed.** Its review saw that the fix had narrowed the promise to one object. The promise has its old words again.

**Cause.** A break now drops a forward that waits at a busy target, though a later one has started at an idle target. It used to start late instead.

**It is open.** No fix was tried. Keeping both promises takes holding each forward until her earlier ones have started at other objects, so one busy target would hold up the rest.

Its expected failure is `grano-known-issues/examples/case/cases/break_leaves_gap_across_targets.rs`.

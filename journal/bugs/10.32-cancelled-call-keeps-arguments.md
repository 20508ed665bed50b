# 10.32: a cancelled call on a pending promise keeps its arguments

**Found by** a model reviewing release 0.4.0.

**How it showed.** An object that only such a call named was still there after 70 s.

**Cause.** `Pending::sweep` runs only when something more is sent on that promise.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/cancelled_call_keeps_arguments.rs`.

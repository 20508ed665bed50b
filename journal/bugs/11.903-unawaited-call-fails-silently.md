# 11.903: a call that nobody awaited failed silently

**Found by** a model reading the manual for the faults that it admits.

**How it showed.** A write whose `await` was forgotten could fail with no trace.

**Cause.** A reply makes its promise only when it is awaited, so the language reports no unhandled rejection.

**Fix.** Each binding notes a call or flush that fails before anybody has awaited it, cancelled it or called its result. It logs the failure once the reply has been collected, or at the close. Those that are due together share one line, since a break fails thousands.

Logging at the failure was rejected: programs often start several calls, and await them in turn.

**Test.** "A failed call that nobody awaits is logged", in `losses.test.ts` and `test_losses.py`.

**Cost.** A reply that is first awaited after `close` is logged as well.

# 7.45: a ration refuses an accepted call, with the sends on its promise

**Found by** a model testing the core under load.

**How it showed.** A rationed sender ran `a.folder().get(0).oneway().append(n)`, with `ready()` before each step. About 85 of 1,060 accepted messages were lost.

**Cause.** `get` is parked until the first promise settles, and `Duty::may_refuse` then lets the ration refuse it.

**Fix.** An accepted call that returns a promise takes its ration, but is not refused for it (`Duty::may_pass_ration`). That holds between neighbours too, and for a saved method's calls when they leave.

**Rejected.** Sparing it only while messages wait on its promise races with the next one. Sparing every accepted call would stop a stopping host from shedding, which reads the same cell of the table.

**Cost.** Such calls can exceed a ration. The limits on what waits for a session or in an inbox still bound them.

**Test.** `a_ration_refuses_no_accepted_call_whose_promise_may_have_taken_messages`.

# 7.29 `testing::give` never returned a pending promise

**Found by** a model rerunning the reviewers' cases. `expired_on_promise` ran out of time before its first call.

**Cause.** [7.5](7.5-results-that-hide-failures.md) made awaiting go on through a promise that a method returns. `give` fetches its gift with such a method, so it waited for a promise that the test would settle only afterwards.

**Fix.** The gift comes in a tuple, which awaiting does not look into.

**Wrong guess.** The case is about 300 large calls that time out, so I first suspected those.

**Test.** `cases/awaited_failure.rs`: `a_promise_can_be_given_before_it_settles`.

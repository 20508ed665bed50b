# 11.45: an OCapN caller was told "not delivered" for a method that ran

**Found by** a model testing the clients and connectors.

**How it showed.** `take` removed and returned a broken promise, and its repeat found the drawer empty.

**Cause.** The promise's error was sent as the call's own.

**Fix.** The caller gets it as for work that has begun. Messages on the answer keep its kind.

**Test.** `a_method_that_returns_a_broken_promise_is_not_said_not_to_have_run`.

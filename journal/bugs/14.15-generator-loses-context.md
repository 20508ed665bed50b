# 14.15: each item of a Python stream had a new context and task

**Found by** a model trying to break the clients' fixes.

**How it showed.** A generator inside `decimal.localcontext` rounded its later items wrongly, and the upload was confirmed. One with a `TaskGroup` hung.

**Cause.** Each item was pulled in the context of the call that asked for it, and in a task of its own.

**Fix.** A stream copies its maker's context once, and pulls every async item in one task. The cost is a second task for each async stream.

**Test.** `test_a_generator_keeps_its_context_and_its_task`.

A tester found a cost: a context that holds the stream itself makes a cycle through the program's state, which is never freed.

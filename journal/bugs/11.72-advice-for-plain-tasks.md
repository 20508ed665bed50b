# 11.72: an error advised `peer.spawn`, where only `spawn_own` works

**Found by** a model that did as the error said.

**Cause.** The advice was older than [6.40](6.40-plain-task-mints.md)'s fix, since which `peer.spawn` passes a plain task's mark on.

**Fix.** The error and the documentation of `access` name `spawn_own`.

**Test.** `a_web_handler_that_does_as_its_error_advises_can_mint`, in `sharing/plain_tasks.rs`.

**Seen failing.** With `peer.spawn` back in the advice, that test fails.

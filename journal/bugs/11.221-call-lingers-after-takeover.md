# 11.221: `grano call` lingered after a keeper had answered

**Found by** a test that timed the whole command after a kill.

**How it showed.** While the home was down, each call exited 1.5 to 2.4 s after its answer.

**Cause.** The open asks the home first, and that question stays on its link when a keeper answers. The command's node then stops in good order, which waits for any link with an unacknowledged message.

**Fix.** A command has awaited all that it wanted delivered. So if a link has never come up, it gives the others 250 ms to close, and exits. The question is still not withdrawn, so a program's own `shutdown` waits as before.

**Test.** `a_call_that_a_keeper_has_answered_does_not_wait_for_its_home`, in `grano-cli/tests/cli/keepers.rs`.

**Cost.** None.

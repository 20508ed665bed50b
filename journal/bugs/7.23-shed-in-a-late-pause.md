# 7.23: a call was shed during a pause

**Found by** a model that was fixing other bugs, when `calls_behind_a_full_connection_are_not_shed` failed once under load. It then passed 60 times, and its message was not kept, so the cause was found by reading.

**Cause.** A backlog is not judged slow if its object has been paused. That was noted only when a message joined the backlog or tried to leave it. If all had joined before the pause, the next call was shed.

**Fix.** The pause marks the backlog.

**Test.** `a_pause_that_begins_after_a_backlog_sheds_no_call` stages that order, and fails without the fix.

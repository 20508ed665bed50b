# 2.933: mismatches with sd_notify(3), OTLP and proc(5), and a panic's text in the log

**Found by** models that compared the code with those manuals.

**How it showed.** An abstract `NOTIFY_SOCKET` never heard `READY=1`, and a failed notice was not repeated. Spans were dropped at a 503 and at a stop. A cgroup with a backslash in its mount gave no limit. A caller's text in a panic could forge a line of the log.

**Cause.** Each was left out, or left to a default.

**Fix.** The node sends the datagram itself until it is taken. It sends spans up to three times, and once more when it has stopped. It undoes mountinfo's escapes, and logs a panic as one quoted line.

**Test.** `readiness_reaches_an_abstract_socket_that_comes_late`, `spans_outlast_a_busy_collector_and_a_stop`, `a_mount_may_have_a_backslash_or_a_space` and `a_panics_text_forges_no_line_of_the_log`.

**Cost.** A stop waits up to 1 s for its collector. A program with its own panic hook must set it after the node has started, or install its own log subscriber.

# 7.8 Deadlines came late, or never

**Found by** models testing the core and the clients, and one that wrote programs as a user would.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Over a path of 300 ms, a call started 200 ms after its deadline. | The host converted it by the least that the caller's clock could show, which adds the path's delay. | The caller converts it, by the least that the host's clock can show. | `a_call_that_reaches_its_host_after_its_deadline_does_not_start` |
| A deadline never fired. | Its timer was a task of the caller's runtime, which had been dropped, was not driven, or had no timers. | Timers run on grano's own thread, unless the caller's clock is a test's. | `a_deadline_fires_whatever_becomes_of_the_callers_runtime` |
| `grano call --timeout 3s` started its call after 4.8 s. | Opening and calling each got the whole timeout, and reading standard input got none. | One deadline covers all three. | `the_timeout_covers_the_whole_command` |

The first sketch had the host convert by the most that the caller's clock can show, from an echo. On an idle link an echo is as old as a heartbeat, so short deadlines would have failed at once.
That way is used only for calls that are written before the handshake, whose echo is fresh.

The simulator then found calls that failed as late before their deadline, when the way back had become quicker. The caller now keeps such an answer until its own clock agrees.
The simulator allowed a start one second late, and now allows 250 ms, for its clocks' drift of 1%. That showed that a deadline which had passed was sent as the present.
The audit let a late call be passed only once its deadline had come, and saw one passed 66 µs before it. No host can keep both bounds, so its allowance for clocks now applies to that one too.
A second reader found that too loose, since it ignored the call's answer. It now applies only if the caller was told `Cancelled` or `TimedOut`, which is what the promise allows.

**Cost.** A host ends a call's time early by the delay of the way back, when no answer could have arrived in time anyway. A deadline takes one more byte. One thread runs all of a process's deadlines.

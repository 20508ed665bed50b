# 10.920: calls with timeouts lock up a host that has several workers

**Found by** a model testing the runtime's threads.

**How it showed.** With no fault, a host started almost nothing and grew by 500 MB a second, even after its clients had gone.

**Cause.** A Cancel withdraws a link's clearance, so other workers must ask the link about each queued message. One that found the link busy left a `Resume` step for each message. Each step woke every worker, which judged every message again while the link was still busy with those steps.

**Fix.** A step for a busy link is left exactly once. A wish to be resumed is no step: the tray keeps a set of peers, which is picked up with the steps, so that none is lost. Only a message that must wait joins it.

**Tests.** `messages_that_wait_for_a_busy_link_leave_it_no_step_twice`. The simulator's threads never stop with a link's lock, so they had never met a busy link. `a_step_for_a_busy_link_is_left_exactly_once` now feigns that, and checks trays and mailboxes after each job.

**Cost.** None on the path of calls.

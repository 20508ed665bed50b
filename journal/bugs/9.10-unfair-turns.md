# Started methods starved, a busy one never gave way, and a slow `Drop` delayed others

Models writing programs as users found all three.

- A peer took a message and a poll in turn, so each new call of ten steps added nine to a queue that nothing sheds. Each method that can go on now does so before the next message, up to 256 of them.
  `started_methods_go_on_before_new_ones_pile_up` shows it.
- Tokio's channels and timers yield only within a budget, and the node's threads gave them none. Each poll now runs as a task of a `LocalSet`.
  `Handle::block_on` gives a budget too, but then a method that calls `blocking_recv` panics. `a_task_that_always_has_work_gives_way_and_may_still_block` shows both.
- One job took 64 objects to drop. It now takes each as it comes to it, so other threads get the rest: `a_slow_drop_holds_up_no_other`.

Cost: an allocation for each poll, and a hold of the node's lock for each drop. As in a tokio task, a foreign executor's `block_on` inside an async method can spin once the budget is spent.

**Open.** The reviewers' case `async_backlog` still misses its bound of 8 s: in four runs the slowest accepted call took 8.0 to 8.7 s, while about 4,100 of 7,500 were refused. Its form with a plain method passes.
Ten short sleeps take longer than one long one, which may be all of the difference. That has not been shown, and no further fix was tried. The expected failure is `async_backlog_waits.rs`.

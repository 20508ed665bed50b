This entry's code is not on main, except for fixes that a `bug-*` entry carries over. It is in commit 832e36d.

# Keeping computing methods to `threads`

## The problem

The watchdog replaces a thread that is held up in a method, so that one blocking method does not stop the node. It could not tell blocking from computing, so a node with one thread computed on dozens.
An async method whose channel was always ready made that worse. Tokio gives its cooperative budget only to tasks that it polls itself, so such a method never yielded.

## Telling them apart

| Signal | Verdict |
|---|---|
| The thread's CPU time | A thread that waits for a core looks blocked, so a crowded machine would get more threads. |
| What the peer's last slow job did | A first job that sleeps for an hour has no history. |
| The thread's state in `/proc` | Chosen. It is read only while a peer waits for a core: at once, and then at gaps that double from 100 µs to 4 ms. |

A strict limit would let one endless loop stop every tenant of a small node. So a peer whose last four jobs were quick, and which has none running, is never held. Each peer's first slow method may therefore exceed the limit.
For the same reason a line that has stood still for a second lets one peer through. Slowness is counted in jobs and not in time, since a mark that expired while its peer waited would let the whole line through.

## The budget

| Way to get one | Verdict |
|---|---|
| `Handle::block_on` around each poll | It enters the runtime, so a method that calls `blocking_recv` would panic. |
| A `LocalSet` | It adds a task's wake-up and poll to each of ours. |
| One budget for a slice of jobs | A synchronous method that blocks on a tokio future would spin once that is spent. |
| Keeping a `RestoreOnPending` that was made under a whole budget | Chosen. Dropping it restores that budget, and the next is made at once. A test guards against a change in tokio. |

The other ways were judged from tokio's source, and not built.

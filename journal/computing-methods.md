# Keeping computing methods to `threads`

## The problem

The watchdog replaces a thread that is held up in a method, so that one blocking method does not stop the node. It could not tell blocking from computing, so a node with one thread computed on dozens.

## Telling them apart

| Signal | Verdict |
|---|---|
| The thread's CPU time | A thread that waits for a core looks blocked, so a crowded machine would get more threads. |
| What the peer's last slow job did | A first job that sleeps for an hour has no history. |
| The thread's state in `/proc` | Chosen. It is read only while a peer waits for a core: at once, and then at gaps that double from 100 µs to 4 ms. |

A strict limit would let one endless loop stop every tenant of a small node. So a peer whose last four jobs were quick, and which has none running, is never held. Each peer's first slow method may therefore exceed the limit.
For the same reason a line that has stood still for a second lets one peer through. Slowness is counted in jobs and not in time, since a mark that expired while its peer waited would let the whole line through.

## The budget

An async method whose channel is always ready must also give way, or it computes for ever. The first version kept a `RestoreOnPending` that had been made under a whole tokio budget, and dropped it before each poll. `block_in_place` could not lift that budget, and spun. [block-in-place.md](block-in-place.md) has what replaced it.

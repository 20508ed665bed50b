# 8.301: a peer's stalled queue stayed locked while other work could run

**Found by** the simulator with threads, on seed 1664 at 1efb0f3a, which said that a lock was held through an interlude.

`behind_stalled` made its promise with the queue locked. That ends a section, where work that was put off runs, and where the simulator may hold the thread up. Another thread then waited for the queue.
We know of no run outside the simulator that hung so. The promise is now made first. That seed is among those that CI runs.

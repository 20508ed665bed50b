# 11.50: replies that asyncio's helpers await escape Python's pacing

**Found by** a model trying to break the clients' fixes.

**How it showed.** A loop over `as_completed` of 600 calls worked for 30 ms after each. All references broke, and at least half of its one-way messages were lost.

**Cause.** Only the task that awaits the reply is timed. That is asyncio's wrapper, and the program's code runs a pass or two later.

**Fix.** `Pace` is gone. Each reply or item has its own pass of the loop, so no helper's queue fills with them. Where steps crowd into one pass all the same, a thread serves the links between them. See `../clients-serve-between-steps.md`.

**Tests.** In `test_loops.py`, `replies_as_they_complete` and `items_that_go_through_a_queue`.

# 11.50: replies that asyncio's helpers await escape Python's pacing

**Found by** a model trying to break the clients' fixes.

**How it showed.** A loop over `as_completed` of 600 calls worked for 30 ms after each. All references broke, and at least half of its one-way messages were lost.

**Cause.** Only the task that awaits the reply is timed. That is asyncio's wrapper, and the program's code runs a pass or two later.

**It is open.** Its expected failure is `grano-known-issues/scripts/client_as_completed.py`.

# 11.62: short steps still broke a link that had yet to be dialled

**Found by** a model trying to break the fix of 11.48.

**How it showed.** A client was handed an object of a third node amid 75 steps of 200 ms. Its old link lived, but that reference broke, with all the messages on it.

**Cause.** Serving the links made the new one and ran its lease down. But its hint was looked up through the event loop, so it was never dialled.

**Fix.** Node's socket thread looks hints up, and so does a pool of threads in Python. The answers are taken in whenever the links are served. Reading IP addresses in the core would not have helped names.

**Tests.** "Timers that are due together", "methods that await one promise" and `test_short_steps_in_one_pass_may_outlast_a_lease` now send to such an object too.

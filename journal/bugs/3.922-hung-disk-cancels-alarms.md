# 3.922: a hung disk cancelled sound alarms, and refunded sound posts

**Found by** a model testing storage under faults.

**How it showed.** A sync that took a minute, or keepers that were away for as long, lost 6 to 11 of 24 alarms as "undone 3 times".

**Cause.** Every `Failed` answer was a strike. After 30 s an object is loaded only for reading, and each of its saves fails so.

**Fix.** The receiver marks the answer where the fault is the post's own: a panic, a change that can never be saved, or a refusal of its own `send` that would not pass. Only marked answers count. Listing the passing errors instead, as `retry` does, would have made each new one a strike.

**Tests.** `one_that_is_tried_while_a_disk_hangs_runs_once_that_is_back`. Two attempts to stage the race itself, with a slow load, passed without the fix. The test now lets the post panic once after the disk is back, which the strikes of the outage made final.

**Cost.** None.

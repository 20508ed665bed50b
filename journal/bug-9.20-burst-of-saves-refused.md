# 9.20: a burst of saves gets later calls refused (open)

**Found by** a model testing the fixes of links.

**How it showed.** 28,000 appends of 4 kB went to 200 stock documents, with syncs of 200 ms. About 577 of the next 600 calls got `Overloaded`, though the manual says that no call is refused for the delay of saves.

**Cause**, from reading. A session's messages to paused objects are set aside only up to 64 MiB. The rest count as queued, so the host says that it is full, and the sender refuses what has waited long.

**Fix.** None has been tried.

**Test.** The expected failure `burst_of_saves_refused.rs`.

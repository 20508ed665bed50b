# 9.20: a burst of saves gets later calls refused (open)

**Found by** a model testing the fixes of links.

**How it showed.** 28,000 appends of 4 kB went to 200 stock documents, with syncs of 200 ms. About 577 of the next 600 calls got `Overloaded`, though the manual says that no call is refused for the delay of saves.

**Cause.** Messages to objects that wait for their saves count as queued, so the host says that it is full. Once credit runs out, at 1 MiB for an object or 64 MiB for a session, the sender refuses what has waited long.

**Tried.** Leaving those messages out of that count. The expected failure then passed, twice in two runs. But that refusal is all that bounds the wait under a steady overload.
20,000 writes of 4 kB were offered to one object in 20 s, with 2 MB/s to its keepers:

| Build | Accepted | Slowest |
|---|---|---|
| As it is | 6,180 | 13 s |
| With the change | 20,000 | 83 s |

A waiting message keeps its object and its arguments, so the change breaks promise 4, as in [10.1](10.1-late-frees.md). It was undone. Under an overload that lasts, the two promises cannot both hold.

**Test.** The expected failure `burst_of_saves_refused.rs`.

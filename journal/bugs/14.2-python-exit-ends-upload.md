# 14.2: a Python program that exited during an upload stored a cut file

**Found by** a model testing against public reports of similar systems.

**How it showed.** After Ctrl-C, 350 kB of 64 MB replaced the old file as if complete, in 15 runs of 15.

**Cause.** `asyncio.run` closes every async generator and then runs its loop on. grano's own wrapper around the source was one, and a closed generator says that it is done.

**Fix.** A plain iterator has no wrapper. For an async one, the maker keeps an idle task and an idle generator, and believes an end only while neither has been stopped.

**What would not do.**

- A wrapper that notes a true end misses a generator that the program has peeked at, which asyncio closes by itself.
- Stopping the client at the cancellation would lose the last messages that `async with` delivers.
- One idle task for the whole client would hang `gather(*all_tasks())`, and fail every later stream of a program that once cancelled all its tasks.

**Test.** `test_an_exit_never_passes_for_the_end`, for each of the two steps.

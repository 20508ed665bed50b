# 10.950: a thread that computed was counted as blocked

**Found by** CI, once, in a test that had not changed.

**How it showed.** Three methods computed at once on a node with two threads. Alone on busy cores, the test failed 3 times in 200.

**Cause,** by reading. The census asks the kernel for each thread's state at one instant. A thread that computes also sleeps for a moment, at a lock or a page fault, and its core was then given to another.

**Fix.** A thread is blocked only if two censuses running find it asleep. The test then passed 448 times in 448, on the same cores. A sleep that spans two censuses still counts, as it should.

**Cost.** A blocked thread is replaced one census later, which is 0.1 to 4 ms.

**Test.** `methods_that_compute_keep_to_the_threads_and_those_that_block_do_not`.

# 9.924: one tenant's `spawn_blocking` stalls its neighbours

**Found by** a model testing a node at its limits.

**How it showed.** After a burst of 4,000 calls that each blocked for 5 s in `spawn_blocking`, a neighbour's document took 34 s to open.

**Cause.** The node read its disk on tokio's blocking pool, which methods use too, and which has one queue.

**Fix.** The node's own blocking work has a pool of its own. Loads and downloads, which callers can ask for without limit, also take at most 32 of its threads for one tenant. That limit is a queue and no semaphore: a method that the brake holds is not polled, and would keep its permit.
On a paused clock the work stays on the test's runtime, since only that holds the clock still.

**Test.** `an_object_loads_while_methods_and_a_neighbours_loads_block_their_threads`.

**Cost.** A tenant runs at most 32 `restore` functions at once.

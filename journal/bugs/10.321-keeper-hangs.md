# 10.321: a keeper hung after a collapse

**Found by** a traced run of `bad-minute` at cbb0bd26, seed 53200, on 24 cores that other work shared. The nodes had collapsed, as [the stride's entry](../stride.md) tells.

**How it showed.** Node 4 kept the ledger of the node that was killed. The load ended at 60 s. In the seconds from 62 to 66 it had seven to ten workers, and 17 to 61 steps a second that took every worker's lock, so it was probably handing the ledger back.
Its trace then stops, though a thread of its own writes that, which needs only each worker's lock and each link's. Node 0 last heard from it at about 69.5 s. Its process lived until the run was stopped at 155 s, while every other node's trace went on.
The checker counted 35,106 objects that were freed late or never. Four earlier runs that [did not end](../credit-and-owners-beside-0.5.0.md#bad-minute-by-itself) may have been the same.

**The cause is unknown.** It looks like a lock that is never let go, by a deadlock or a loop. No stack was taken. Reading found no cycle among a link's lock, the directory's and `meeting`, and no way for errands to keep `Whole::gather` going. Promises' locks and the drain were not read.

**It has not been seen again,** in two smaller collapses of that build, or in two full runs with the stride. The drain has since been rewritten, but nothing shows that this is gone.

**To find it,** run that build and seed with `--trace`. When a node's `trace-N` in the run's folder is 7 s old, take all its threads' stacks with a debugger.

**A search of lock orders found no cycle.** e2c78bff records each wait for a mutex of grano-proto, grano-vat, `durable` or `tickets`, with the kinds that the thread then holds. It ran under 907 tests with the simulator's. e69bef52 also noted each place in the code, under 1,194 tests.
Four places take a promise's lock under a worker's, against the order. Each has just made that promise. In the one that has already shown it to a task, that task takes no worker's lock under the promise's. No two links were held at once, and no two workers outside `lock_all`.

That says nothing of paths that no test takes, of read-write locks, of grano-runtime's locks, or of loops. The hang did not come in nine more full runs, two of which collapsed.

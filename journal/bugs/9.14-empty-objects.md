# 9.14 A million empty saved objects take 3.5 GB, and stalled a bystander

**Found by** a model that reproduced users' reports. Its other half, the files that look-ups held, is fixed.

**Cause of the stall, by reading.** Every 5 s a sweep looked at all of a tenant's loaded objects in one step. It held their table's lock and one of the program's
tokio threads meanwhile. That table and the node's list of instances also grew by rehashing, under their locks.

**Fix.** Both are trees, and the sweep yields after every 256 objects. The stall was not timed again with a million objects.

**Test.** `a_sweep_lets_others_in_and_looks_at_each_slot_once`, in `grano/src/durable/slots.rs`.

**The memory.** Counted by block size over 100,000 objects, each took 3,444 bytes of heap, and now takes 2,680. Its unknown parts are boxed, a semaphore replaces a `watch` channel, and two copies of its name are gone.
`memory/saved_objects.rs` holds it to that.

**Still open.** The rest is some twenty blocks, none over 352 bytes: the object and its row, its gate and that gate's tree of rows, its outbox, its image, and the trees that find it. The allocator adds about half again.
Halving that would take objects that share one gate and one outbox until they are used, which was not built.

**One small row for each instance** later took an empty object from 2,916 bytes of heap to 2,753. Its row had a semaphore, a list and a copy of its name.

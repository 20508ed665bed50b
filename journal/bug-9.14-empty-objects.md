# 9.14 A million empty saved objects take 3.5 GB, and stalled a bystander

**Found by** a model that reproduced users' reports. Its other half, the files that look-ups held, is fixed.

**Cause of the stall, by reading.** Every 5 s a sweep looked at all of a tenant's loaded objects in one step. It held their table's lock and one of the program's
tokio threads meanwhile. That table and the node's list of instances also grew by rehashing, under their locks.

**Fix.** Both are trees, and the sweep yields after every 256 objects. The stall was not timed again with a million objects.

**Test.** `a_sweep_lets_others_in_and_looks_at_each_slot_once`, in `grano/src/durable/slots.rs`.

**Still open.** The memory, which was not tried. It is spread over an object's gate and row, its outbox, its image, a `watch` channel and six copies of its name.

# 4.926: a drain left two live instances, and the old one overwrote a confirmed deposit

**Found by** a model testing references that follow.

**How it showed.** A restored object kept its balance in a database. One deposit took 7 s. `drain` returned, the keeper's new instance confirmed another deposit, and the old method then overwrote it.

**Cause.** The cut stopped starts, but neither awaited nor dropped what was running. Only a node's own next instance waited for the last. The old instance's `Drop` could write late in the same way.

**Fix.** A move cuts only while no turn is running. It then drops the methods of saved and restored objects, waits for that, and drops the restored objects, before the next node serves. See [what the cut does](../the-cut-strands-nothing.md).

**Test.** `an_old_instance_overwrites_nothing_that_the_next_has_confirmed` in `crates/grano/tests/durable/following/cutting.rs`, which fails without the fix.

**Cost.** A method may end at any of its waits. One that blocks its thread puts the move off. The pause includes each restored object's `Drop`: see [4.1001](4.1001-slow-drops-cost-followers-their-messages.md).

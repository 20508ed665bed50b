# 4.1000: a restore that was running at the cut overwrote the next home's data

**Found by** a model trying to break the fix of 4.926.

**How it showed.** A slow restore finished at the old home after the move. Its object was dropped, and its `Drop` overwrote a deposit that the next home had confirmed.

**Cause.** The move knew of an instance only once its restore had returned.

**Fix.** An instance counts from the start of its making. The cut gives a restore up, and the move waits until its task has ended. One that completes all the same enrols its object from that task, and so is dropped with the others.

**Test.** `a_restore_that_is_running_at_the_cut_leaves_no_instance_behind` in `crates/grano/tests/durable/following/cutting.rs`.

**Cost.** Its opener asks the next node.

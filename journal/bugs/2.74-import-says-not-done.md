# 2.74: an import that fails part way says that it did nothing

**Found by** a model testing the operator's tools.

**How it showed.** A node was drained during `tenant import`. It exited with 69, after making 20,000 objects and 8,638 grants.

**Cause.** It passed on the error of the step that failed, which was true only of that step. `fleet retire` did the same with a move's.

**Fix.** Once either has begun its changes, no exit code says that nothing was done.

**Test.** `an_import_that_fails_part_way_does_not_say_that_it_did_nothing`, in the command's `tenants.rs`. The retirement's half has no test of its own.

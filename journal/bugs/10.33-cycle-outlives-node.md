# 10.33: a cycle between tenants outlives a dropped node

**Found by** a model reviewing release 0.4.0.

**How it showed.** Two tenants' objects held each other, and their node was dropped. They were still there after 70 s. With `shutdown` they are freed.

**Cause.** We thought that any dropped node skipped the steps of a stop. A node on sockets does clear out, on a thread. Only one on `testing::Network` halted at once, and then nothing ran the collector.

**Fix.** After it has halted, that node runs the collector's passes itself, until one frees nothing. Letting it run on for a while would have changed what a crash means in every test.

**Test.** `a_dropped_node_frees_the_cycles_that_the_program_does_not_hold`.

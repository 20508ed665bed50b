# 2.79: `tenant force` gives a tenant two homes while its real one is silent

**Found by** a model reading the journal, and then staged.

**How it showed.** A move from A to B failed after B had a whole copy, and the tenant then moved to C. With A and C down, a force on B served the copy.

**Cause.** The force ignored every silent node, though the operator vouches only for the loss of the source. Two restored copies that were forced at once did not see each other either.

**Fix.** It needs [a census](../asking-the-fleet.md) that lacks only the source. A ledger says whether it is forcing a copy, from before it asks the others. Nodes that are lost for good must first leave the fleet files.

**Tests.** `a_force_waits_for_every_node_but_its_source` and `two_copies_that_are_forced_at_once_make_one_home`, in `moves/tests.rs`.

# 6.925: after a restart, a document that was put back ended with its editor's ticket

**Found by** a model testing references that follow moves.

**How it showed.** Dave's folder held a document of his neighbour Carol. Alice took it out, the node restarted as planned, and she linked it under a new name. When her ticket was revoked, so was Dave's link.

**Cause.** The pass claimed Dave's grant, and `Gates::is_same_set` called two sets of one gate different if only one was claimed. So the folder did not know its own document.

**Fix.** Sets are compared by their gates alone. A pass now keeps each gate's proof, too.

**Test.** `a_neighbours_page_that_is_put_back_after_a_restart_outlasts_its_editors_ticket`, in `access/putting_back.rs`.

**Cost.** None.

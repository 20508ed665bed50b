# 9.11 Late answers pass the memory budget

**Found by** the design of [late answers](../late-answers.md).

**How it shows.** A facet passes on 200 replies of 1 MiB to a node that has fallen silent. A host with a budget of 64 MiB holds all of them.

**Tried.** Counting links' output against the limit on replies. The node still held 200 MiB, and the change was undone.

**Likely cause.** The brake holds a late answer back while replies are short of room. But the reply that it is waiting for has arrived by then, and
is charged to nobody. Charging it could only fail calls whose methods have run. A fix must hold back the node that sends it, and replies have no credit.

**Fix, for forwards.** A forward now takes its answer first, and the brake then holds that answer, and counts it. One that would take the node past its whole budget is dropped, and its caller gets `Failed`.
Only a caller whose link or tenant is short of room for replies is held, and an answer of under 1 KiB is never dropped. Skipping the brake instead would have filled the room that the tenant's other callers need.

**Cost.** Calls fail that succeeded beyond the budget.

**Test.** `a_facet_keeps_no_more_replies_than_its_budget_has_room_for`.

**What is left.** A method that awaits a reply itself is held before it looks, and the reply waits in its future, where the runtime cannot see whose it is. The expected failure now shows that. Credit for each reply would mend it, and was not built.

The `subscribe` of concepts.md, which a caller can hold for 30 s, was not changed.

## Fixed for replies from other nodes

A large reply now leaves only against its link's [space](../space-for-messages.md), and its caller's node grants none while that caller's own replies cannot leave. So it waits at the node that made it, where it is charged and holds back further calls. Forwards no longer lose theirs either.

Uploads had the same fault: each `SavedFile::write` held two batches, charged to nobody, and 400 took a node with a budget of 128 MB to 1.1 GB. One that is waiting for the disk is now charged for those, and further batches wait at their senders. Charging every stream's reader was rejected, since a program's paused streams would slow all its others for good.

**Tests.** `a_facet_keeps_no_more_replies_than_its_budget_has_room_for` now demands that every reply comes, also through a method. `many_uploads_to_a_slow_disk_stay_within_the_budget` is new.

**Cost.** A reply that is larger than its link's space takes one more round trip.

**Still unbounded:** replies of under 32 KiB, which only the quota of questions limits, and those that a program has been given and does not read.

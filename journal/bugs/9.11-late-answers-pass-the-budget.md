# 9.11 Late answers pass the memory budget

**Found by** the design of [late answers](../late-answers.md). It is fixed for forwards, and open for methods.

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

## Space for replies was built, and undone

Large replies took their link's [space](../space-for-messages.md) too, and a caller's node granted none while that caller's own replies could not leave, or while its uploads were behind the disk. Each link still brought one a second, against deadlock. That passed this bug's case, and kept 60 uploads within a budget of 32 MiB.
A model testing it found two faults that are worse: [9.1011](9.1011-mutual-replies-crawl.md) and [9.1012](9.1012-a-slow-path-stalls-other-replies.md). A next try must not count a reply that only waits for a grant against its maker, and must bound reservations for each link.

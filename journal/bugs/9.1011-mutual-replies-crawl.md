# 9.1011: tenants that fetch large replies from each other crawl

**Found by** a model trying to break the fix of [9.11](9.11-late-answers-pass-the-budget.md), which caused it.

**How it showed.** Four tenants fetched replies of 2 MB from each other, and got three a second.

**Cause.** A node granted no reply to a tenant whose own could not leave. Those were waiting for the others' grants, so all waited in a ring.

**Fix.** That fix is undone, and replies wait for no grant. 9.11 is open again.

**Test.** None is added, since the code is gone.

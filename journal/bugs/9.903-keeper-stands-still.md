# 9.903: a keeper of very many tenants stands still (partly fixed)

**Found by** a model timing a keeper of 200,000 tenants at a peak.

**How it showed.** It stood still for 400 ms a second. With 12,500 guests, a hand-back held every worker for 350 to 415 ms of two seconds in a row, and for up to 73 ms at once.

**Causes.** Removals rested only half the time. A hold's poll went through every tenant at every worker, and the cut woke every gate's watcher before it let the workers go.

**Fix.** Removals rest for four fifths of the time, a poll looks only at the tenants that have work, and the watchers are woken afterwards. [The entry](../a-cheaper-return.md) has the runs, the costs and the other changes.

**Tests.** `short_steps/returns.rs` has the crowds and the slices. A debug build asserts at each poll that no tenant with work is left out. Nothing tests the rest between removals.

**What is left.** A few steps still visit every leaving tenant once. It has not been run with 200,000 again.

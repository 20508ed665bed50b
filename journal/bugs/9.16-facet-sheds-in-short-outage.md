# 9.16: a facet refused reads in a short outage

**Found by** a model testing the stock objects.

**How it showed.** While the keepers were silent for 3.5 s, reads through a `reader` or `folder` failed with `Overloaded`. Those of the document itself only waited.

**Cause.** A facet waits for room before it passes a call on. The node took the queue behind that wait for a sign that the host was behind.

**Fix.** The facet pauses itself while it waits, as a saved object does, so its senders are slowed and nothing is shed. The cost: behind a really slow document, a facet's callers wait and are not refused.

**Test.** `a_facet_that_waits_for_its_object_sheds_no_call` in `crates/grano-cli/tests/cli/shares.rs`.

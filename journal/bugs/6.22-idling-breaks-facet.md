# 6.22: a document's idling broke its facet's references

**Found by** a model testing restored objects and deletion.

**How it showed.** With no fault, Alice's facet said `NotDelivered` when Bob opened its document again just after that had idled out.

**Cause.** Loading found the slot of the dead instance and closed its gate, which the facet was behind.

**Fix.** The facet has [a gate of its own](6.21-idle-facet-outlives-deletion.md), and a load leaves it alone if the last instance has only idled out.

**Test.** `a_facet_outlasts_its_objects_idling_and_not_its_deletion`, in `crates/grano/tests/durable/facets.rs`.

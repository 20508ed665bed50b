# 6.21: once a document had idled, its facet outlived its deletion

**Found by** a model testing restored objects and deletion.

**How it showed.** A facet's restore function read a saved document and kept no reference. The document idled out and was deleted. The facet, its ticket and that ticket's children went on working.

**Cause.** The facet was behind the gate of one *instance* of the document. That was forgotten when it idled, so the deletion had nothing to close.

**Fix.** Each restored object has one gate of its own, listed under the names of the saved objects that it loaded (`durable/foundations.rs`). Deleting or giving up one of those closes it.

**Cost.** A gate for each restored object in memory.

**Test.** `a_facet_outlasts_its_objects_idling_and_not_its_deletion`, in `crates/grano/tests/durable/facets.rs`.

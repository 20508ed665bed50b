# 13.7 A skipped field resets, and a renamed type's tickets waited in silence

**Found by** a model comparing the documents with the brief.

## Renamed types

**How it showed.** After a restorable type was renamed, its tickets failed one by one at their holders, and the host said nothing.

**Cause.** The check at a start looked only at saved objects. A restorable type has nothing in the ledger but its grants.

**Fix.** The check also takes one grant of each type from the index (`durable/orphans.rs`), and logs an error for a type that the program lacks. The grants are
left as they are, so they open again under the old name. They do not count against `load_check`, since a program may retire a type and let its tickets run out.

**Test.** `the_tickets_of_a_type_that_is_gone_are_found`, in that file.

## Skipped fields: no fix is possible

A `#[serde(skip)]` field cannot be written, so it lasts only while its object is in memory. The brief promises that an object which nothing holds is freed
within 60 s, and a ticket holds nothing. Keeping the field breaks that promise, and six million objects with a cache each would never leave.

Nor can the type be refused. serde never mentions the field, `#[grano::object]` sees only the `impl`, and the docs recommend such a field for caches, open files and
subscribers. [rounded-damaged-and-unseen.md](../rounded-damaged-and-unseen.md) has the other options. A program that needs the field keeps a reference to the object, which keeps it in memory.

**Test.** The expected failure `skipped_field_resets.rs`.

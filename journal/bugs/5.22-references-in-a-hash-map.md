# 5.22 A saved `HashMap` of references had its saves refused

**Found by** a model testing the core.

**How it showed.** With two or more references in a `HashMap`, most saves failed with "it would load as another value". After an upgrade that added a field, the object could fail to load.

**Cause.** A reference is written as its number among the others, and a copy's map has another order. The fix of [5.1](5.1-unseen-changes.md) meant to go on ignoring that number, and knew a reference by the table's
growing while it was written. But the table grows just before.

**Fix.** The fingerprint knows a reference by its type.

The finder foresaw what that uncovers. A record that cannot be changed keeps its stored numbers, while the live references were kept in the new order, so undoing a panic would have exchanged them.
The first remedy let them come back broken, even from a `Vec`, where they had always worked. They are now given the stored numbers (`state/renumber.rs`).
Only one with no certain place in such a record, as in a renamed field, comes back broken.

**Tests.** `fidelity/references.rs`.

# 6.61 `holders` lists a namesake's facet

**Found by** a model testing sharing and revocation. A page and a document had the same key. The page's list had the document's reader, so revoking all would cut a bystander off.

**Cause.** A facet is taken for that of every object that it is named after, whatever its type.

**It is open.** A fix dropped such a facet if its restore loaded only a namesake. That hid real holders ([6.62](6.62-holders-drops-a-named-facet.md)), which is worse, and was undone.
Any method can load any object of its tenant, so no restore shows that a facet does not lead somewhere.
Take a chart's viewer, and one that differs only in a method which loads the page of its key. Until that method is called, the two have the same records and have done the same. The second must be listed, so the first is too.
A cure needs the program to declare what a facet's type is a facet of.

**Test.** Its expected failure is in `crates/grano-known-issues`.

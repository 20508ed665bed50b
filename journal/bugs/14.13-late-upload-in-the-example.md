# 14.13 A slow upload replaced a newer one in the `workspace` example

**Found by** a model that tried to break the fix of [14.4](14.4-late-upload-replaces-newer.md). A stalled upload to a `doc` ended after a second was confirmed, and replaced it.

**Cause.** That fix mended the stock share and the manual, but not the two other copies of the pattern: this example, and `SavedFile`'s own.

**Fix.** The example stores only the upload of a name that began last. `SavedFile`'s example replaces nothing.

**Test.** `workspace/tour.sh` overlaps two uploads.

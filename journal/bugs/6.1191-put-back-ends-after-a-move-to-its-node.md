# 6.1191: a document that was put back ended with an expiry, once its folder had moved to its node

**Found by** a model testing clients and saved access.

**How it showed.** As in [6.1001](6.1001-others-document-put-back-ends-with-expiry.md), but the folder's tenant moved to the document's own node.

**Cause.** The document was now local, and its past held a note. A folder read notes only on imports.

**Fix.** A folder checks the note in a local reference's past too, and restores it from that record.

**Test.** `a_live_one_is_restored_after_its_folder_has_moved_to_its_node`, in `access/bookmarks.rs`.

**Cost.** None.

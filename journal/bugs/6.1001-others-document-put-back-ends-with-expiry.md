# 6.1001: another tenant's document that was put back still ended with its editor's expiry

**Found by** a model testing the fixes of stops and moves.

**How it showed.** As in [6.926](6.926-put-back-ends-with-expiry.md), but Alice had the folder by a first-contact ticket, and the document was another tenant's. Both references worked after the restart, and the new link ended with her expiry.

**Cause.** A grant's gate breaks such a document's reference when the folder's tenant stops. An expiry goes by value and does not. The document's note was sealed over a name that the expiry's gate had only in that process.

**Fix.** A note is sealed over the expiry's lasting id. After a restart the document is restored. After a move its host refuses to take the expiry off for another node, so the call fails. A neighbour's document has no note, so once one has gone out through an expiry alone, references behind that expiry break at a move that may part the two tenants.

**Test.** `by_a_first_contact_ticket`, in `access/routes.rs`.

**Cost.** Those references break where they had followed.

# 6.1190: a document that its editor had saved, and then put back, ended with her ticket

**Found by** a model testing clients and saved access.

**How it showed.** Alice took a document out of Carol's share and bookmarked it. Later she followed the bookmark and linked the document into that share under a new name. No call failed, and Carol's link ended when Alice was revoked.

**Cause.** A saved reference kept its gates but not its past. So the folder took its own document for one of Alice's.

**Fix.** The host saves the latest four crossings with the hidden grant, and the reference opens with them. A folder on the host's node restores it as it would the live one, also through another login of the same account.

For another node's document the folder has only its note, whose seal went by the names that its gates had while they were in use. It now goes by their grants. The part that decides on borrowing leaves out the object's identity and the login, since a reload and a new session change those. So a note that is too old to restore anything still makes the document borrowed, and saving it fails with the usual error.
A neighbour's crossing gets such a note when it is saved, in case a move parts the two.

| Option | Verdict |
|---|---|
| Borrow whatever depends on the share that it comes in through | It needs no record. But a folder could then not keep a re-share of its own guest's, and a host's note is all that it sees of another node's gates. |
| Only borrow what has been saved | A bookmark could be used in no call that keeps it, where the live reference can. |

**Test.** `it_is_restored_or_refused_wherever_it_is_and_whatever_has_happened`, in `access/bookmarks.rs`.

**Cost.** Up to a few hundred bytes for each crossing in such a grant, whose gates each open rebuilds. Another object than the folder now only borrows a bookmark, as it does the live reference. References that earlier releases saved have no past, so take such a document out anew before putting it back.

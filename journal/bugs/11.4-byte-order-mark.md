# 11.4: a byte-order mark made a document unreadable over OCapN

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** After a first line from a file that Notepad had saved, every `read` and `subscribe` failed for good.

**Cause.** Endo would drop a leading U+FEFF, so such text is not sent, and lines cannot be removed.

**Fix.** `append` drops the mark. `read` leaves it out at the start of a text that an earlier release stored, and changes nothing in the ledger. At first it did so for
every line, which altered old documents where nothing needed it.

**Tests.** `a_link_is_kept_out_of_documents_and_revoked_as_a_ticket_is` in `crates/grano-cli/tests/cli/ocapn.rs`, and
`only_a_mark_that_starts_an_earlier_document_is_left_out` in `shares.rs` beside it.

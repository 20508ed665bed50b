# 11.4: a byte-order mark made a document unreadable over OCapN

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** After a first line from a file that Notepad had saved, every `read` and `subscribe` failed for good.

**Cause.** Endo would drop a leading U+FEFF, so such text is not sent, and lines cannot be removed.

**Fix.** `append` drops the mark. `read` leaves it out of lines that an earlier release stored.

**Tests.** `a_link_is_kept_out_of_documents_and_revoked_as_a_ticket_is` in `crates/grano-cli/tests/cli/ocapn.rs`.

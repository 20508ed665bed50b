# 11.6: parts of tickets were shown, and links were not tickets

**Found by** a model testing OCapN clients and the stock objects.

**How it showed.** `grano describe $(cat wrapped.ticket)` repeated the ticket's second line. `append` took "Ticket: grano1…" and an `ocapn://` link, and `ticket revoke` refused the link.

**Cause.** The usage error quoted one argument, without the prefix by which tickets are blanked. Only the start of a text was looked at, and links were unknown to the shell.

**Fix.** A usage error blanks every argument that continues a ticket. Text is refused if a ticket is anywhere in it, and a link is read as its ticket. Blanking every long base32 word was rejected, because OCapN designators in logs are such words.

**Tests.** `a_link_is_kept_out_of_documents_and_revoked_as_a_ticket_is` in `crates/grano-cli/tests/cli/ocapn.rs`.

## A ticket that is cut early

A model that read `redact` saw that a ticket with a line break in its first 22 characters was shown whole. Any word with the prefix now blanks the long words behind it.
`a_ticket_is_blanked_in_capitals_and_when_wrapped` cuts one at each of those places.

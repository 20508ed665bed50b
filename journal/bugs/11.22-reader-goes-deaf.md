# 11.22: a subscriber through a derived reader went deaf

**Found by** a model testing the clients.

**How it showed.** A client subscribed through `read_only` of a first-contact ticket. After a drain it heard no more lines, and its reader never broke.

**Cause.** The reader had no gate, though its reference to the document did. The subscription ended with that one.

**Fix.** Each stock facet is returned behind the gates of the call that made it, so it breaks with them.

**Test.** `a_reader_breaks_with_the_first_contact_ticket_that_it_came_from`, in `grano-cli/tests/cli/stock.rs`.

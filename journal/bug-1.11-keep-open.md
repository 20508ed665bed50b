# `keep_open` gave up for good on a closed grant

**Found by** a model using the product.

**How it showed.** A client that kept a ticket open stayed refused after the host had been restored and its grants reopened.

**Cause.** Every refusal was taken as final.

**Fix.** The refusal of a closed grant is not, so `keep_open` goes on trying and `get` waits. `/readyz` still says ready while grants are closed, as its documentation has it. Only a node that serves can reopen them, every recovery waits for `/readyz` before that, and some grants are meant to stay closed.

**Test.** `grano/tests/durable/tickets.rs`, `a_ticket_that_is_kept_open_outlasts_its_closing`.

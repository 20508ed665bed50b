# `keep_open` gave up for good on a closed grant

**Found by** a model using the product.

**How it showed.** A client that kept a ticket open stayed refused after the host had been restored and its grants reopened.

**Cause.** Every refusal was taken as final.

**Fix.** The refusal of a closed grant is not, so `keep_open` goes on trying and `get` waits.

**Test.** `grano/tests/durable/tickets.rs`, `a_ticket_that_is_kept_open_outlasts_its_closing`.

## `/readyz` said ready while every grant was closed

This was left at first, because recoveries waited for `/readyz` before they reopened grants, and because some grants are meant to stay closed.
But a node that refuses every ticket then raised no alert.

**Fix.** It answers 503, with the reason, while a restore has closed the node's grants and none has been reopened or minted since. Grants that are left closed after that do not count.

**Test.** `a_restored_node_with_no_keepers_opens_only_the_grants_that_it_is_told_to`, in grano-cli.

**Cost.** A script that waits for 200 before it reopens grants must wait for this reason instead.

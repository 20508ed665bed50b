# 6.52 A node's `reopen --all` opened a grant that was left closed elsewhere

**Found by** a model reviewing the causes of the other bugs in restores.

**How it showed.** Two nodes were restored. On the first, the operator reopened one of Carol's tickets and left a revoked one closed. She moved to the second, whose `--all` opened the revoked one.

**Cause.** A node reopened each tenant's latest closing, wherever that had happened. A move did not say whether anybody had chosen among those grants.

**Fix.** A tenant brings [its closing](../who-judges-a-grant.md) along. A node's `--all` leaves out one that is decided and is not the node's own. The operator can still name the tenant.

**Test.** `a_node_reopens_nothing_that_an_arrival_had_left_closed`, in `durable/restores.rs`.

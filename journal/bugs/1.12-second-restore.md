# `reopen --all` after a second restore revived a ticket

**Found by** a model testing the operator's tools.

**How it showed.** After one restore the operator reopened all grants but a revoked one. After a later restore, `--all` opened that one too.

**Cause.** All closed grants were alike.

**Fix.** The ledger records the generation from which the latest closing took grants, and `--all` opens only those. Closings with no mint or reopening between them count as one, or a second failure during a recovery would leave every grant to be reopened by its id. A grant that is named is always reopened. For closings that an earlier release made, see [1.23](1.23-old-closings.md). The first fix counted only reopenings, and a tester revived a ticket after a restore that was followed only by mints.

**Test.** `grano/tests/durable/tickets.rs`, `reopening_all_leaves_out_a_grant_that_was_left_closed_after_an_earlier_restore`.

# 1.27 A restored node whose grants had all expired was not ready

**Found by** a model testing the fix of [1.11](1.11-keep-open.md).

**How it showed.** `/readyz` said that every grant was closed, while `ticket list` was empty and `reopen --all` found nothing.

**Cause.** Any grant's record counted, and those of ended grants stay for up to an hour.

**Fix.** Only a grant that stands counts. The check reads at most 1,024 of a tenant's records. If more have ended, it has them deleted, and the node is ready a minute or two later.
An operator who means to leave every grant closed revokes them, and the node is then ready.

**Test.** `grano/tests/durable/tickets.rs`, `a_grant_that_has_expired_does_not_count_as_closed`.

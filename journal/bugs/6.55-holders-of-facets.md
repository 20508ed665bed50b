# 6.55: `holders` omits one facet's ticket, and lists another's

**Found by** a model testing sharing and revocation.

**How it showed.** A guest whose facet had the key `bob@plan` was not listed until he opened his ticket. The reader of an unrelated object that was also named `plan` was listed.

**Cause.** `facets_with_grants` knows a facet only by a guess from its key, which is never checked, or by an index that its first restore writes. That write is not awaited, so the guest is still missing just after his first open.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/holders_omits_unopened_facet.rs`. That shows the omission.

# 7.44: polite senders fill the budget through facets

**Found by** a model testing the core under load.

**How it showed.** Eighty tenants each sent 6,000 one-way messages through a facet of a slow document, and awaited `ready()`. About a third of the accepted messages were lost. Without facets all arrived.

**Cause.** A lane's window counts about 270 bytes for such a forward, and the budget 2,304. So some 55 lanes fill the tenant's 512 MiB, and `admit_method` breaks sessions.

**It is open.** Its expected failure is `grano-known-issues/examples/case/cases/forwards_fill_budget.rs`. In a trial, counting the larger figure in the window still broke 35 references.

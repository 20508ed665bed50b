# 2.66: a retirement forgets the removed tenants

**Found by** a model testing the operator's tools.

**How it showed.** Once a removed tenant's last home had retired, its ticket exited with 69 in place of 77. A post to it was still waiting after 75 s, so no fallback ran.

**Cause.** `retire` moves only live tenants. The records of removals go with the ledger, and the seeds still name the retired node.

**It is open.** Its expected failure is `grano-known-issues/scripts/retire_forgets_removals.py`.

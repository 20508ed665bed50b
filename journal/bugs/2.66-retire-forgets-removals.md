# 2.66: a retirement forgets the removed tenants

**Found by** a model testing the operator's tools.

**How it showed.** Once a removed tenant's last home had retired, its ticket exited with 69 in place of 77. A post to it was still waiting after 75 s, so no fallback ran.

**Cause.** `retire` moves only live tenants. The records of removals go with the ledger, and the seeds still name the retired node.

**Fix.** A retiring node leaves its removals to its keepers and the seeds (`fleet/bequests.rs`). An opener that finds no host also asks its ticket's seeds. Whatever serves the tenant again first has those records deleted.

**Not chosen.** A removal that the tenant signs would need no trusted node, but anybody could replay it after a restore, and stored removals have no key. Ordinary tombstones on the heirs would each claim the right to restore the tenant.

**Cost.** One more call to each answering seed in a search. Earlier retirements are not mended, and a ticket still gives `NotDelivered` once none of its five nodes is left.

**Test.** `a_removal_outlasts_its_home_until_the_tenant_is_restored` in `moves/tests/retiring.rs`.

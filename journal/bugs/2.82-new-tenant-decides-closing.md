# 2.82: a tenant that is made after a restore decides its closing

**Found by** a model testing the fix of [2.64](2.64-reopen-all-reopens-nothing.md), which had missed this case.

**How it showed.** A node was restored, and a new tenant got a ticket. The node said that it was ready, with all other grants closed. After a second restore, `reopen --all` left those closed.

**Cause.** Only a tenant that had moved recorded when it came. Any other counted as closed by every restore of its ledger.

**Fix.** A tenant that is made in a restored ledger records that too, so every way into a ledger now does.

**Test.** `a_new_tenant_decides_nothing_about_an_earlier_restore`, in `durable/restores.rs`.

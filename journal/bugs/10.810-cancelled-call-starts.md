# 10.810: a call that had been set aside started though it was cancelled

**Found by** the same comparison as [10.811](10.811-piped-call-runs-twice.md). It was never released.

**How it showed.** A call waited for a ledger's lease, at a worker other than its link's owner. Its Cancel arrived. When the lease came back the call ran, and its caller got the answer.

**Cause.** A link counts a call as running once it has cleared it, but its host may then set it aside and ask again later. Cancel withdrew the link's clearance only for a call that was still queued, so the second question never reached the link.

**Fix.** Cancel withdraws the clearance for a running call too. The messages that are waiting at that moment are then judged at the link.
A move that interrupts its running calls withdraws it as well. No test shows that, since the cut already keeps them from starting.

**Test.** `a_call_that_is_cancelled_while_it_waits_for_a_ledgers_lease_never_starts`.

# 6.70: a notice that the next leader does not outlast

**Found by** a model reading its own fix of [6.10](6.10-notice-starts-after-revocation.md). Neither case has been staged.

1. A term's first notice leaves before the ledger's mark is saved. If the term ends in between, by a crash or a cut from both keepers, the next leader waits for nothing. The notice can start for up to a lease.
2. A third node that holds the gate cuts its own notices off 6 s after it loses that gate. If the maker has crashed, and that node then loses the listener too, the two leases add up to more than 18.4 s.

**It is open.** Holding the notice for the mark ended the first, but let a reply pass it. The cure is to hold the *call* that first brings a reference in, as a lapsed lease does, or to wait after every unplanned end.

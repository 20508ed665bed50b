# 6.55 `holders` omitted a facet's unopened ticket, and listed a namesake's

**Found by** a model testing sharing and revocation. Carol invited Bob through the facet `bob@plan`, listed her page's holders, and revoked all but herself. Bob was not listed, and went on to write.
The same list had the reader of an unrelated document with the page's key.

**Cause.** A facet was known by an index that its first restore writes, or guessed from its key. Nothing had restored Bob's, and the guess was never checked.

**Fix.** The list restores each facet with grants that the index lacks, and each guess, and looks at what it stands on. A guess whose restore fails stays listed. If any other restore fails, but not as `Refused`, so does the list; another tenant's entry is then marked `may_hide_others`.
The index now also has facets that are named after their object, so that each is restored only once for this. An open does not fail for want of such an entry.

Restoring at the mint would miss the tickets that earlier releases stored, and a facet may be minted before its object exists.
Dropping every guess that stands on nothing would omit a facet that loads its object only when called, so a guess goes only if it stands on a namesake.

**Cost.** A list reads all the tenant's facet grants, and the first one restores those that are unknown. A facet that loads nothing is restored for every list. A facet's first open makes one small write, which it does not await.

**Tests.** `a_facets_ticket_is_listed_before_it_is_opened` and `a_namesakes_facet_is_not_listed`, in `durable/holders.rs`.

# 6.55 `holders` omitted a facet's unopened ticket

**Found by** a model testing sharing and revocation. Carol invited Bob through the facet `bob@plan`, listed her page's holders, and revoked all but herself. Bob was not listed, and went on to write.
The same find showed the reverse, which is now [6.61](6.61-holders-lists-a-namesakes-facet.md).

**Cause.** A facet was known by its key, or by an index that its first restore writes. Nothing had restored Bob's.

**Fix.** The list restores each facet with grants that neither tells of, and looks at what it stands on. If a restore fails, but not as `Refused`, so does the list; another tenant's entry is then marked `may_hide_others`.
The index now also has facets that are named after their object, so that each is restored only once for this. An open does not fail for want of such an entry.

Restoring at the mint would miss the tickets that earlier releases stored, and a facet may be minted before its object exists.
The first version caused [6.62](6.62-holders-drops-a-named-facet.md) and [6.63](6.63-holders-in-a-restore.md).

**Cost.** A list reads all the tenant's facet grants, and the first one restores those that are unknown. A facet that loads nothing is restored for every list. A facet's first open makes one small write, which it does not await.

**Test.** `a_facets_ticket_is_listed_before_it_is_opened`, in `durable/holders.rs`.

# 9.44: a node at its limit of links evicts its keepers

**Found by** a model that lowered the limit to 300 links, and opened one document in 400 tabs. With no fault the ledgers' terms rose by 6 in 50 s, and the tabs had 1,687 errors. At the real limit it is unconfirmed, since 17,500 clients ran short of CPU first.

**Cause.** A keeper's link has no session between ledger messages, so `evict_idle_link` can take it for idle.

**It is open.** Room should be reserved for keepers, the fleet and operators.

# 11.15: one marked name blocked a share's listing over OCapN

**Found by** a model testing the clients and connectors.

**How it showed.** One file whose name started with a byte-order mark made `list` fail for every OCapN holder.

**Cause.** OCapN cannot carry such text, and the fix of 11.4 covered only documents.

**Fix.** `put` refuses such a name. Dropping the mark could have replaced another file. One that is stored already is listed by a stand-in, as in [9.5](9.5-holder-fills-node.md).

**Tests.** `paths_folders_and_listings_have_limits` and `paths_that_no_listing_can_carry_are_listed_by_stand_ins`.

# 6.930: other users' re-shares made `ticket tree` fail

**Found by** a model testing roles and logins.

**How it showed.** Bob made 20,001 invitations to a document on another node. The tree of Alice's account, which had three grants, then failed for good and omitted her thief's share.

**Cause.** Each ledger was asked for all that it had under any grant of the tenant, and gave nothing past 20,000.

**Fix.** A tree with a root asks by its own grants. Answers come in pages, in the order of their branches' ids, which no move changes. If one branch alone has over 20,000 grants in one ledger, its start is shown, and the error names the grant to revoke or to list at its own tenant.

**Test.** `a_tree_has_all_its_reshares_on_another_node_however_many_anybody_has_there`, in `access/listings.rs`.

**Cost.** Such a tree asks the fleet once for each page and for each step into another ledger, where it asked once for each tenant.

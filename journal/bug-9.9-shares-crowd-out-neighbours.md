# 9.9 One tenant's shares crowded out its neighbours

**Found by** a model that stressed the product.

**How it showed.** Beside 171,000 shares of another node's object, a neighbour's plain hand-off was refused. With shares across many nodes, the neighbour
could give out no reference, and a link with many users ended.

**Cause.** Held and lent gates are charged to their link, and were judged together with its spent certificates and names. Many links together could fill the tables' pool.

**Fix.** Gates are a kind of their own. Once they take half of the pool, only links that hold very few may add more.

**Tests.** `grano/tests/staying_up/many_shares.rs`.

**Cost.** A node has room for about half as many gates across many links.

**Still open.** A link's gates are still one share for all its tenants, so a neighbour's new *share* over that link is refused. That needs each hold to be
charged to a tenant at both ends. A Hold names none, and outlives the session that asked for it. It was not tried.

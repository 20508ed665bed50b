# 9.9 One tenant's shares crowded out its neighbours

**Found by** a model that stressed the product.

**How it showed.** Beside 171,000 shares of another node's object, a neighbour's plain hand-off was refused. With shares across many nodes, the neighbour
could give out no reference, and a link with many users ended.

**Cause.** Held and lent gates are charged to their link, and were judged together with its spent certificates and names. Many links together could fill the tables' pool.

**Fix.** Gates are a kind of their own. Once they take half of the pool, only links that hold very few may add more.

**Tests.** `grano/tests/staying_up/many_shares.rs`.

**Cost.** A node has room for about half as many gates across many links.

## The neighbour's own shares

A link's gates were still one share for all its tenants, so a neighbour's new *share* over that link was refused.

**Wrong guess.** That a Hold would have to name its tenant. Both ends know it already: the host from the session of the certificate's giver, and the maker from the gate.

**Fix.** A link keeps a tab for each peer that shares through it. That peer's own bytes count twice when it asks for more, up to a sixteenth of the pool, as a holder's references do.

**Tests.** `a_neighbour_shares_over_a_link_that_is_full_of_held_gates` and `…_lent_gates`, one for each end.

**Cost.** One tenant alone has room for 6% fewer gates on a link. Each further tenant that fills up takes a third of what is left, so about ten of them do exhaust the link's share.

# 4.1183: a ticket did not open while its parent's tenant was moving

**Found by** a model testing posts and moves, with the outside check's seed 117001.

**How it showed.** Two opens of a standing ticket failed as `NotDelivered`, since its parent's ledger "cannot be reached: the peer is moving to another node".

**Cause.** To hold a parent in another ledger takes two calls. The first looks for the parent's tenant through a move. The second was tried once, and a hold can refuse it or a cut break it.

**Fix.** Both are then made again, within the same 30 s. They change nothing, so that is safe. The cost is that such an open waits where it used to fail at once.

**Test.** `tests/durable/moving_parents.rs`.

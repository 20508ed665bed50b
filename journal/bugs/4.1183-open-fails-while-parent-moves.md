# 4.1183: a ticket did not open while its parent's tenant was moving

**Found by** a model testing posts and moves, with the outside check's seed 117001. It is open.

**How it showed.** Two opens of a standing ticket failed within 0.2 s as `NotDelivered`, since its parent's ledger "cannot be reached: the peer is moving to another node". A drain had begun 4.5 s earlier.

**Likely cause.** To hold a parent in another ledger takes two calls, in `Tenant::hold`. The first looks for the parent's tenant through a move. The second is tried once, and a move can refuse it with those words.

**What we tried.** We made both again after such a refusal. But our test, which opened the ticket at three moments of a 3 s hold, passed without that too. So the cause is not shown, and the change was left out.

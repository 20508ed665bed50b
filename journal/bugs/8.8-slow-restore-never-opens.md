# 8.8 With keepers, a slow restore never opened

**Found by** a model that reproduced users' reports.

**How it showed.** An object whose restore took 17 s failed every open over a new link with "no node has served the ticket's host".

**Cause.** The search's 15 s counted the restore, which may take 25 s or whatever `restore_timeout` says. A keeper that the ticket does not name had only 5 s.

**Fix.** When that time is up, the search goes on for as long as a node that has yet to answer its open says that it serves the ledger. A longer
fixed limit would not have fitted every host's setting, and would have delayed the error when nobody serves.

**Test.** `a_search_waits_for_a_slow_restore_at_the_node_that_serves`, in `grano/src/tickets/open.rs`. It also checks that a node which does not serve prolongs nothing.

**Cost.** Four small calls a second while an open waits beyond that time.

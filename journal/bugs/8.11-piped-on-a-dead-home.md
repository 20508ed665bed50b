# 8.11 A call that was piped on `open` went to a home that had just died

**Found by** the design of [opening-tickets.md](../opening-tickets.md), which left it.

**How it showed.** For about 3.5 s after a home died, `open(ticket).read()` failed after the link's fence, though a keeper served by then.

**Cause.** The first call committed the open to the node that had answered last. Once a call has been sent, nobody knows whether it ran, so it cannot follow the search.

**Fix.** If a ticket names keepers, calls wait at the opener until some node has opened it. The first attempt still goes to one node alone, and the
search still starts only when that node declines or falls silent, so keepers are asked no more than before. Sending the call ahead and again
elsewhere would need the members to agree on whether it ran.

**Test.** `a_call_on_an_open_finds_the_keeper_of_a_home_that_has_just_died`, in `grano/src/tickets/open.rs`.

**Cost.** With keepers, an open and its first call take two round trips instead of one.

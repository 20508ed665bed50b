# 7.26: a goodbye that crossed the news of a break got a clean close

**Found by** a model testing the clients and connectors, by reading. A test then showed it.

**How it showed.** An object had moved, and its holder's OCapN session was waiting for the peer to read before it sent `op:abort`. The peer said goodbye meanwhile, and was never told. It could take its one-way messages for delivered.

**Cause.** After a goodbye, only a refused one-way message led to an abort.

**Fix.** So does any reason for which the session was already ending.

**Test.** `a_goodbye_that_crosses_the_news_of_a_break_is_not_closed_cleanly`, which fails without the fix.

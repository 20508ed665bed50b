# 4.790: a move dropped the messages on a share that was fetched during it

**Fixed before any release.** A model found it by sending on every kind of reference around a move, from random times (seed 56001).

**How it showed.** Alice held a reference that follows, so her session was shut with such references spared. She then fetched another of the moving tenant's objects through a neighbour's share. It accepted 77 one-way messages, and 55 were lost and counted.

**Cause.** Such a reference gets no pass when its tenant moves alone. A session that has one is shut with none spared, but that was decided only at the shutting. The new export still said that it follows.

**Fix.** During such a shutting it is exported as one that does not follow, and so refuses messages at once. A later export no longer spares a session that has such a reference, and a hold leaves none of its messages for the next home.

**Cost.** If that move is given up, this reference breaks at the next drain too.

**Tests.** `each_message_starts_once_and_in_order_or_is_counted` showed it. `one_that_is_fetched_during_the_move_loses_no_message_either` stages it.

# 9.922: a fixed number of calls in flight is refused

**Found by** a model testing the runtime's threads.

**How it showed.** Six clients kept exactly 500 calls in flight to each of eight documents. Some seconds later calls failed as `Overloaded`.

**Cause.** Growth was judged for each part of a sender's backlog: her queue for credit, each worker, and each busy object. A constant total drifts among those, and the part that fills looks like a backlog that keeps growing.

**Fix.** Nobody is refused for load unless her total of unanswered and unstarted messages has set new peaks too. Her own node knows that, and vetoes the host's word. It does not replace that word, or any growth would be refused. A peak is remembered for a minute, since a client that is slow to read its replies seems to have few in flight.

**Test.** `a_total_that_drifts_from_one_backlog_to_another_is_not_refused`, for a sender on another node and on the same.

**Cost.** Within a minute of a burst, a real overload is refused only once it has passed that burst's size.

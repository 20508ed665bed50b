# 9.301: a client's link could be given to another worker twice

**Found by** a model that reviewed the code which spreads a crowd over the workers. It was never released, and we have not seen it happen.

A link can be queued twice while arrivals are backed up. If its client reconnected between the two entries, the second gave it away again, and a worker would later have panicked.
The queue now skips a link that is away, as the plan of moves does. The test is `a_link_that_has_left_the_first_worker_is_not_given_away_again`. It drives the queue alone, and stages no reconnection.

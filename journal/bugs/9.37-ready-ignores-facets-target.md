# 9.37: `ready()` on a facet lets a long backlog form

**Found by** a model trying to break the fixes of stops and moves.

**How it showed.** A sender who awaited `ready()` got 8,000 messages into a facet within a second, though its target took 10 ms for each. An idle neighbour's move waited for them, and gave up after 45 s.

**Cause.** A ration follows how long a sender's own messages wait to start. A facet's method starts at once, and its forwards count against its own tenant. So only the windows of 1 MiB slow her.

**Fix.** The facet measures her unanswered one-way forwards with the same meter, and gives her a ration that only slows `ready()`. A method that runs long is unanswered too, so that happens only while the target's host gives the facet's tenant a ration. That also carries the pace back through a chain.

**Rejected.** Parking her forwards sooner would bring the waits of 9.36 at a smaller backlog, and have her refused.

**Cost.** A sender with many one-way methods still running is slowed while the target is behind with the facet's other callers.

**Test.** `ready_on_a_facet_keeps_the_backlog_at_a_slow_target_short`.

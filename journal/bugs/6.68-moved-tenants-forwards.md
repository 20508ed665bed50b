# 6.68: a moved tenant's forwards start after her removal

**Found by** a model testing stops and moves on real processes.

**How it showed.** Carol sent 600 messages through another node's facet, moved, and was removed. About 148 started in the next 15 s. With no move, none did.

**Cause, by reading.** Her messages have started at the facet, so her old home ends her session as flushed. Her forwards outlast that on purpose, and no [lease](6.39-old-home-delivers.md) covers them.

**Fix.** Her session stays until the facet's node says that her one-way forwards have started, as in [7.61](7.61-shutdown-hides-dropped-forwards.md). So the lease covers them, and a removal's Break withdraws them.
While the session is suspended their term is not renewed. They then stop no later than if the Suspend had been lost, which a removal allows for.

**The same mistake elsewhere, by reading.** A session also went when she dropped her reference to the facet, so that a removal found nothing to break. A mandate now keeps its session.

**Costs.** A removal within ten minutes of such a move can wait 18 s. Suspended forwards hold up the facet's other callers, and other messages from the facet's node if their target is there too. So they are dropped after a lease of that, which widens [4.72](4.72-old-home-drops-sends.md).

**Tests.** `no_forward_starts_after_its_senders_removal` and the next, in `durable/left_forwards.rs`.

# 9.17: a dead giver blocks an object for all its holders (open)

**Found by** a model testing the core. The fix of 7.7 caused it.

**How it shows.** Alice makes a call that is refused, writes, and shares the object. She dies before she hears of the refusal. Dave, who has nothing to do with her, waits 10 s for his next call.

**Cause.** Her write may not start until she has heard, or a break could hide the gap. Her recipient may not pass that write. The host does not know whom he has passed the object on to, so it holds every sender.

**Considered, and not built.**
- Let the write run. That brings back 7.7, a wrong answer, which is worse than a delay.
- Break her session sooner. An outage of 4 s must break nothing.
- Keep the recipient at his barrier. A refusal for bad arguments can come after he has passed it.
- Hold only the sessions that have been sent a reference since. That spares idle bystanders alone. Doing it for each object needs a mark in every export.

**Test.** The expected failure `dead_giver_blocks_object.rs`.

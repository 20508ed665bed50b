# 7.53: a move loses the forwards that wait after a takeover

**Found by** a model trying to break the fixes of restores, forwards and migrations.

**How it showed.** A keeper had just taken a facet over, and Alice sent it 20 one-way messages. The target's tenant then moved. None arrived.

**Cause.** The fix of [7.50](7.50-old-forward-lands-after-takeover.md) brought it. A forward picks its route and then waits for up to 18.4 s, and there were two ways to lose it:

- A session learned that a facet feeds it only when a forward was sent. So it told a host that shut it that nothing was left.
- A host broke any session that had owed it a message for a lease, which is 10 s, and then cut.

**Fix.** A forward that waits, for whatever reason, notes its feed as soon as its target is known. Sent says that its sender awaits facets, and the host does not break such a session: a move waits or gives up, and a stop waits for its grace.

**Rejected.** Holding the message before the facet's method runs. Its target is unknown then, so every facet would stall after a takeover, also for its own tenant's objects. And a facet that holds a plain `Ref` would still pick the stale route.

**Cost.** One more field in Sent. A move or a stop of the target waits for those 18.4 s. A peer that says so falsely makes a move give up, as it already could by sending a message every few seconds.

**Test.** `a_move_waits_for_the_forwards_that_are_held_after_a_takeover`. It fails without either half.

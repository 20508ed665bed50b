# A move waits for earlier messages, with no timer

**The problem.** A one-way message on a promise or at a facet may be for any object. 0.5.0 waited for a lull, which refused bystanders and might never come. 0.6.0 waited 4 s, and [lost](bugs/4.63-move-loses-far-forwards.md) what 0.5.0 delivered.

**What cannot be had.** A promise can settle on a broken reference an hour after the move, so some loss remains. And a slow promise looks like a stuck one, so a move cannot have both a deadline and no loss.

**The rule.** A move first waits for a fixed set: what its neighbours and holders have on promises and at facets when it begins. It refuses nobody and ends no loop meanwhile. When the grace is over it gives up, and names the peer or the node.

| Question | Choice, and why |
|---|---|
| Which messages are earlier? | Each has an *age*, which it keeps from one promise or facet to the next. A feed that is busy never empties, and a loop inherits its round for ever. |
| Before or after catching up? | Before, or it would refuse senders and end loops for a move that then gives up. It lists its neighbours' once more after catching up, unless the first wait has only just ended and was long: a stream of 3 s promises would cost 6 s. |
| Every neighbour's facets? | That was the first form. One burst through any tenant's facet then defeated every move off its node, which is [4.71](bugs/4.71-busy-facet-blocks-move.md). Now only those count whose peer holds a leaving object, or has a forward parked on a promise. |
| A leaving tenant's own messages on a holder's answers? | The holder counts them too. Waiting for those first doubled a move's time, and with promises of 18 s no try ever ended. So it catches up while it has any. A later try also gets a whole grace after its wait. |
| A stop? | It catches up at once, and waits half its grace. A stranger's stuck message must not use up the time for its own backlog. |
| The next try? | It begins once the set has passed, and gives newer messages half the grace. Otherwise a stream of promises of a minute would keep a ledger away for ever. |
| Two that hold each other's objects? | A holder waits only for her senders' first word. To wait for all that her own move wants of them would be a ring. |

**Cost.** [4.41](bugs/4.41-stuck-send-keeps-ledger-away.md) is back, and reaches further. A stuck message at a holder, her lie, or a backlog at her facet that outlasts the grace puts a move off until it passes or she is revoked.

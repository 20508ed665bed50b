# 8.261: a vigil can miss a node's shutdown (open)

**Found by** CI at 86b401ae, in one full run of three. `a_vigil_tells_an_end_from_being_replaced_or_dropped` got `Over` where it expected `Ended`.

**Not traced.** By reading, `Watchers::tidy` resets a vigil whose link has ended, and a node that is closing ends its links before its sockets. A takeover would then only take its usual time. It has no line in the README or expected failure yet.

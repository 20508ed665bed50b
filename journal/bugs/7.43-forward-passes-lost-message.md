# 7.43: after a takeover, forwards pass lost ones

**Found by** a model checking clients' records against the promises.

**How it showed.** A client sent 1 to 56 through a facet, whose target's home was paused for 6.5 s. The target saved 1, and 16 to 55.

**Cause.** `Trail::ahead_of` makes a forward wait for an older route only if that has failed, may be the same object, or may have been replaced by a `&mut self` method. A saved reference replaces its route within a `&self` method, and the keeper's instance has a new identity. That the old route fails only later is inferred from timings.

**Fix.** Two references to one tenant on different nodes may be the same object, so a forward on one waits until those on the other have started. If the old home never confirms them, the sender's reference breaks and the later ones never go.
That covers a `SavedRef`, `keep_open` and a `Mutex` alike, and moves too. A tenant is on two nodes only around a takeover or a move, so unrelated targets do not wait for each other.
A route also counts as failed once the facet's own reference has, which can hear of an end before the copy with the caller's gates does. That covers a new instance on the same node, and no test stages it.

**Rejected.** A lineage for the references of one saved row would miss `keep_open` and a `Mutex`.

**Not changed.** A `&self` method that turns to an object of another tenant cannot be told from a facet that routes to several, and different objects have no order.

**Cost.** After a takeover, a sender who had one-way messages on their way waits until the link to the old home breaks, at most a lease after it fell silent.

**Test.** `no_forward_to_a_keeper_passes_one_that_its_home_has_lost`.

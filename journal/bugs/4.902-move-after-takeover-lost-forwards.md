# 4.902: a move after a takeover lost the forwards that were being held

**Found by** a model reading a test that had been turned round, and then on real processes, where 20 of 20 were lost.

**Cause.** After a takeover, forwards wait 18.4 s so that none passes an old one. A move of their target waited 4 s, and their route had been chosen before the wait.

**Fix.** They are in [the set that a move waits for](../a-move-waits-for-earlier-messages.md), and [their route is chosen last](4.63-move-loses-far-forwards.md).

**Test.** `a_move_waits_for_the_forwards_that_are_held_after_a_takeover`, which asserts delivery again.

**Cost.** Such a move takes up to 18.4 s longer. Nobody is refused meanwhile.

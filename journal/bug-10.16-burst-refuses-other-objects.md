# 10.16: a burst at one object gets calls to other objects refused (open)

**Found by** a model testing the fixes of links.

**How it showed.** At 1 Mbit/s, behind 2,500 calls of 1 kB to one object, 82 of 100 tiny calls to other objects got `Overloaded`. A round of those lanes takes about 1.4 s, and the limit is 4 s.

**Cause**, from reading. The rule that [10.1](bug-10.1-late-frees.md) added charges every waiting lane a whole turn, up to all that the session has waiting. So the one long lane's bytes are counted again for each tiny one.

**Fix.** None has been tried. A round should be the sum, over its lanes, of the lesser of a turn and what waits there. That needs a running count for each session.
The rule stays meanwhile, since without it objects were freed up to 27 s late.

**Test.** The expected failure `burst_refuses_other_objects.rs`.

# 10.16: a burst at one object got calls to other objects refused

**Found by** a model testing the fixes of links.

**How it showed.** At 1 Mbit/s, behind 2,500 calls of 1 kB to one object, 82 of 100 tiny calls to other objects got `Overloaded`. A round of those lanes takes about 1.4 s, and the limit is 4 s.

**Cause.** The rule that [10.1](10.1-late-frees.md) added charged every waiting lane a whole turn, up to all that the session had waiting. So the one long lane's bytes were counted again for each tiny one.

**Fix.** A session keeps a running count of up to 32 KiB for each lane, and of the lanes that have more. That bounds a round, and a message for a short lane is judged by it.
One for a lane that already holds over 32 KiB may wait for several rounds, so it is judged as before.

Both `late-frees` workloads still keep every promise on one core, with seeds 201 and 202 and a debug build. The slowest free took 53 s.

**Cost.** Three more words of counts.

**Test.** `a_burst_at_one_object_gets_no_call_to_another_refused`, in `grano-sim/tests/races/rounds.rs`. Without the fix 74 calls are refused.
Its first form, at 50 kB/s, passed without the fix too: on so slow a path the session had not yet been judged.

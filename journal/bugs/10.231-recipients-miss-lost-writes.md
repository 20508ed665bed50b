# 10.231: In a flood, the checker counted 230 recipients who overtook a write

**Found by** a model running `hot-server` at five times one core's capacity, with seed 7471, on a build before [links had credit](../credit-for-each-link.md).

**How it showed.** 2.16 million messages waited at the host. 804 references broke, 308,339 one-way messages never started, and in 230 of 6,366 shares after a write the recipient's call found that write missing.

**Most likely cause.** The writes were lost with their givers' references, which the guarantee allows. A one-way message that finds no room at its host breaks its session, and the session's waiting messages are dropped. A recipient's call that was queued behind one of those belongs to another session, and runs.
The checker excuses a missing write only by a *scheduled* fault, and this run had none. So it reports any other break three times: as a broken reference, as operations that never ended, and as an overtaken write.

**Evidence.** That was found by reading, and then staged. It was not shown for these 230, since the run kept no history.
A write that came late would be reported again, as delivered after one that had to follow it. None of the five violations that the report lists is of that kind, but it lists only the first.
About 7% of the run's one-way messages were lost, and 3.6% of these writes. A second run of that build, with a history but short of cores, broke no reference and had no violation.

**Today.** The same load keeps at most 7,200 messages at the host, and breaks nothing. An inbox can still fill behind busy objects, and a recipient can then miss a write. Its giver's reference has broken, she finds the write in its count of lost messages, and it never starts.

**Fix.** None. The checker stays as strict, since a run with such a break fails anyway.

**Test.** `credit::a_write_that_its_recipient_misses_is_counted_as_lost_and_never_starts`.

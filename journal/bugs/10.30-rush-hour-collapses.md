# 10.30: `rush-hour` collapses with cores to spare

**Found by** a model timing release 0.4.0.

**How it showed.** On 32 cores, of which it used 12, seeds 7106 and 9812 had 0.9 and 1.5 million errors that no fault explained, and some operations never ended. An earlier run broke 5 references that no fault had touched.

**The operations that never ended** had a peer on the node that the workload kills. An operation must succeed if it began 3 s before a fault, and a collapsed node keeps some waiting for 20 s. The kill then ends them with nobody to say so.
The report now counts those apart. These runs had seven cores, which other work shared:

| Seed; part of the load | Errors | Never ended | Of those, with no killed peer | Broken references |
|---|---|---|---|---|
| 7106; a third, on busier cores | 918,908 | 18,173 | Not counted | 0 |
| 9812; a third | 90,173 | 0 | 0 | 0 |
| 7106; 70% | 3,006,627 | 60,838 | 0 | 0 |
| The same with no kill | 1,295,985 | 0 | 0 | 0 |

All kept the five promises, and only the second issued enough of its load to be valid.

**The errors** that the reports sample were all refusals by a host that was behind, nearly all of the ten heaviest senders. One light peer was refused on its host's own node. There a sender is the peer whose code runs, which is the workload's one generator.
The reports keep only a few, so that nobody is wrongly refused is not shown.

**The five broken references** did not recur, and only their number was kept. Why the load collapses with cores to spare is not traced either.

**Since then** its causes have been traced: [fixed windows](../three-limits-at-a-peak.md), [no bound on a backlog](../credit-for-each-link.md), [locks](../link-owners.md), and [more workers than cores](../stride.md). [A hot object and a heavy link](../hot-objects.md) had [eight more](../backlogs-that-keep-themselves-up.md).
One short run of seed 7106 with no fault has had no error.

A dead node's return [has been made cheaper](../a-cheaper-return.md).

**It is open.** Its expected failure is `grano-known-issues/scripts/rush_hour_collapses.py`. It needs the whole machine, so CI does not run it.
